package io.keylane.storage.object;

/** An object, or the directory of the objects whose keys start with {@code key} and a slash. The bucket's root has an empty key. */
public record ObjectName(String bucket, String key) {
    public static final String SCHEME_PREFIX = "s3://";

    public ObjectName resolveChild(String name) {
        return new ObjectName(bucket, getChildPrefix() + name);
    }

    public ObjectName getParent() {
        return new ObjectName(bucket, key.substring(0, Math.max(0, key.lastIndexOf('/'))));
    }

    public String getChildPrefix() {
        return key.isEmpty() ? "" : key + "/";
    }

    @Override
    public String toString() {
        return SCHEME_PREFIX + bucket + "/" + key;
    }
}
