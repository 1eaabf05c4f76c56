package io.keylane.s3;

import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectStore.MultipartUpload;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/**
 * An empty object whose name extends that of one multipart upload. It is written after the upload has started and before it is used, so a
 * marker without its upload is obsolete, and a delayed deletion removes no other upload's.
 */
record UploadMarker(ObjectName name) {
    private static final String INFIX = ".keylane-upload-";

    static UploadMarker forUpload(MultipartUpload upload) {
        UUID idHash = UUID.nameUUIDFromBytes(upload.id().getBytes(StandardCharsets.UTF_8));
        return new UploadMarker(
                new ObjectName(upload.name().bucket(), upload.name().key() + INFIX + idHash));
    }

    static boolean isMarkerName(String name) {
        return name.contains(INFIX);
    }

    String getUploadKey() {
        return name.key().substring(0, name.key().lastIndexOf(INFIX));
    }
}
