package io.keylane.s3server;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gaul.s3proxy.S3Proxy;
import org.gaul.s3proxy.auth.AuthenticationType;
import org.gaul.s3proxy.blobstore.ForwardingBlobStore;
import org.gaul.s3proxy.blobstore.S3Exceptions;
import org.gaul.s3proxy.blobstore.domain.MultipartUpload;
import org.gaul.s3proxy.nio2blob.FilesystemNio2BlobStore;
import org.gaul.shaded.org.eclipse.jetty.server.Request;
import org.gaul.shaded.org.eclipse.jetty.server.internal.HttpConnection;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.model.AbortMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CreateBucketRequest;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/** S3Proxy on a loopback port, with one bucket whose objects are files. It checks signatures. Like MinIO, it lists uploads only by their exact name. Thread-safe. */
public final class LocalS3Server {
    public static final String BUCKET = "backups";
    public static final String SECRET_KEY = "local-secret-key";

    private static final String ACCESS_KEY_ID = "local-access-key";
    private static final String REGION = "us-east-1";

    /** Runs before each read and write of an object's content. It may block, or throw {@link #createError}. */
    public interface RequestHook {
        void handleRequest(String key, boolean isWrite);
    }

    private final Path directory;
    private final S3Proxy proxy;
    private final AtomicLong sentBytes = new AtomicLong();
    private volatile RequestHook hook = (key, isWrite) -> {};
    private volatile Predicate<String> conflictCondition = key -> false;

    /** With {@code port} 0, the operating system selects one. Several servers may have the same {@code directory}. */
    public LocalS3Server(Path directory, int port) throws Exception {
        this.directory = Files.createDirectories(directory);
        var store = new ObservedStore(directory);
        if (Files.notExists(getPath(""))) {
            store.createContainer(CreateBucketRequest.builder().bucket(BUCKET).build());
        }
        proxy = S3Proxy.builder()
                .blobStore(store)
                .endpoint(URI.create("http://127.0.0.1:" + port))
                .awsAuthentication(AuthenticationType.AWS_V4, ACCESS_KEY_ID, SECRET_KEY)
                .stopTimeout(0)
                .build();
        proxy.start();
    }

    /** Serves the directory of the first argument on the port of the second, and prints the clients' environment in one line. */
    public static void main(String[] arguments) throws Exception {
        System.out.println(new LocalS3Server(Path.of(arguments[0]), Integer.parseInt(arguments[1]))
                .getEnvironment().entrySet().stream().map(Object::toString).collect(Collectors.joining(" ")));
    }

    /** Returns the variables with which a client process uses this server, and no other host. */
    public Map<String, String> getEnvironment() {
        return Map.of(
                "AWS_ENDPOINT_URL_S3",
                getEndpoint(),
                "AWS_REGION",
                REGION,
                "AWS_ACCESS_KEY_ID",
                ACCESS_KEY_ID,
                "AWS_SECRET_ACCESS_KEY",
                SECRET_KEY,
                "AWS_EC2_METADATA_DISABLED",
                "true");
    }

    /** Returns the settings with which a client uses this server, and no other host. */
    public List<String> createSettings() throws IOException {
        System.setProperty("aws.disableEc2Metadata", "true");
        Path credentialsFile = Files.writeString(
                Files.createTempFile(directory, "credentials", ""),
                "[default]%naws_access_key_id=%s%naws_secret_access_key=%s%n".formatted(ACCESS_KEY_ID, SECRET_KEY));
        return List.of("s3.endpoint=" + getEndpoint(), "s3.region=" + REGION, "s3.credentials-file=" + credentialsFile);
    }

    public String getEndpoint() {
        return "http://127.0.0.1:" + proxy.getPort();
    }

    /** Returns the file of an object, or the directory of a prefix. */
    public Path getPath(String key) {
        return directory.resolve(BUCKET).resolve(key);
    }

    /** Returns the files of the objects below {@code prefix}. */
    public List<Path> listFiles(String prefix) throws IOException {
        try (Stream<Path> files = Files.walk(getPath(""))) {
            return files.filter(file -> file.startsWith(getPath(prefix)) && Files.isRegularFile(file))
                    .sorted()
                    .toList();
        }
    }

    /** Returns the size of the content that clients have requested since the previous call. */
    public long takeSentBytes() {
        return sentBytes.getAndSet(0);
    }

    public void setHook(RequestHook newHook) {
        hook = newHook;
    }

    /** The completion of an upload whose key meets {@code condition} gets status 409, and that upload ends. */
    public void setConflictCondition(Predicate<String> condition) {
        conflictCondition = condition;
    }

    public static RuntimeException createError(int statusCode, String errorCode) {
        return S3Exceptions.withCode(statusCode, errorCode, "Injected fault", null);
    }

    public void stopServer() throws Exception {
        proxy.stop();
    }

    private final class ObservedStore extends ForwardingBlobStore {
        ObservedStore(Path storeDirectory) {
            super(new FilesystemNio2BlobStore(storeDirectory.toString()));
        }

        @Override
        public PutObjectResponse putBlob(PutObjectRequest request, InputStream payload) {
            hook.handleRequest(request.key(), true);
            return super.putBlob(request, payload);
        }

        @Override
        public UploadPartResponse uploadMultipartPart(
                MultipartUpload upload, UploadPartRequest request, InputStream payload) {
            hook.handleRequest(request.key(), true);
            return super.uploadMultipartPart(upload, request, payload);
        }

        @Override
        public CompleteMultipartUploadResponse completeMultipartUpload(
                MultipartUpload upload, CompleteMultipartUploadRequest request) {
            if (conflictCondition.test(request.key())) {
                abortMultipartUpload(
                        upload,
                        AbortMultipartUploadRequest.builder()
                                .bucket(BUCKET)
                                .key(request.key())
                                .uploadId(request.uploadId())
                                .build());
                throw createError(409, "ConditionalRequestConflict");
            }
            return super.completeMultipartUpload(upload, request);
        }

        @Override
        public List<software.amazon.awssdk.services.s3.model.MultipartUpload> listMultipartUploads(String bucket) {
            // S3Proxy does not pass the prefix to its store.
            String prefix = Request.extractQueryParameters(HttpConnection.getCurrentConnection()
                            .getHttpChannel()
                            .getRequest())
                    .getValue("prefix");
            return super.listMultipartUploads(bucket).stream()
                    .filter(upload -> prefix == null || upload.key().equals(prefix))
                    .toList();
        }

        @Override
        public ResponseInputStream<GetObjectResponse> getBlob(GetObjectRequest request) {
            hook.handleRequest(request.key(), false);
            ResponseInputStream<GetObjectResponse> content = super.getBlob(request);
            sentBytes.addAndGet(content.response().contentLength());
            return content;
        }
    }
}
