package io.keylane.s3;

import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectStore;
import io.keylane.storage.object.ObjectStore.MultipartUpload;
import io.keylane.storage.object.ObjectStore.VersionedContent;
import io.keylane.storage.object.ObjectStoreException;
import io.keylane.storage.object.UploadConflictException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.DeleteObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * An {@link ObjectStore} on the S3 API.
 *
 * <p>MinIO lists multipart uploads only by their exact name. So each open upload has a hidden {@link UploadMarker}, which a prefix finds.
 */
record S3Store(S3Client client, String serverName) implements ObjectStore {
    private static final String CONTENT_TYPE = "application/octet-stream";
    private static final String NO_SUCH_KEY = "NoSuchKey";
    private static final String NO_SUCH_UPLOAD = "NoSuchUpload";
    private static final String PRECONDITION_FAILED = "PreconditionFailed";
    private static final String CONFLICT = "ConditionalRequestConflict";
    private static final int REQUEST_CONCURRENCY = 32;

    @Override
    public String getServerName() {
        return serverName;
    }

    @Override
    public int getRequestConcurrency() {
        return REQUEST_CONCURRENCY;
    }

    @Override
    public @Nullable VersionedContent readObject(ObjectName name) throws IOException {
        return trySendRequest(
                        "read",
                        name,
                        Set.of(NO_SUCH_KEY),
                        () -> client.getObjectAsBytes(
                                request -> request.bucket(name.bucket()).key(name.key())))
                .map(content -> new VersionedContent(
                        content.asByteArrayUnsafe(), content.response().eTag()))
                .orElse(null);
    }

    @Override
    public byte[] readRange(ObjectName name, long offset, int length) throws IOException {
        String range = "bytes=" + offset + "-" + (offset + length - 1);
        return trySendRequest("read", name, Set.of("InvalidRange"), () -> client.getObjectAsBytes(request ->
                                request.bucket(name.bucket()).key(name.key()).range(range))
                        .asByteArrayUnsafe())
                .orElse(new byte[0]);
    }

    @Override
    public void writeObject(ObjectName name, List<byte[]> chunks) throws IOException {
        String checksum = Md5Utils.md5AsBase64(openStream(chunks));
        sendRequest(
                "write",
                name,
                () -> client.putObject(
                        request -> request.bucket(name.bucket()).key(name.key()).contentMD5(checksum),
                        createBody(chunks)));
    }

    @Override
    public boolean tryReplaceObject(ObjectName name, String expectedVersion, byte[] bytes) throws IOException {
        Optional<?> response = trySendRequest(
                "write",
                name,
                Set.of(PRECONDITION_FAILED, NO_SUCH_KEY),
                () -> client.putObject(
                        request -> request.bucket(name.bucket())
                                .key(name.key())
                                .contentMD5(Md5Utils.md5AsBase64(bytes))
                                .ifMatch(expectedVersion),
                        createBody(List.of(bytes))));
        return response.isPresent() || hasContent(name, bytes);
    }

    @Override
    public boolean tryCreateObject(MultipartUpload upload, byte[] bytes) throws IOException {
        var hasConflict = new AtomicBoolean();
        Optional<?> response =
                trySendRequest("write", upload.name(), Set.of(PRECONDITION_FAILED, NO_SUCH_UPLOAD, CONFLICT), () -> {
                    var request = createCompletion(
                                    upload, List.of(sendPart(upload, 1, List.of(bytes), Md5Utils.md5AsBase64(bytes))))
                            .overrideConfiguration(options ->
                                    options.putExecutionAttribute(ConflictRecorder.HAS_CONFLICT, hasConflict));
                    return sendWithOptionalCondition(hasCondition -> client.completeMultipartUpload(
                            request.ifNoneMatch(hasCondition ? "*" : null).build()));
                });
        if (response.isPresent() || hasContent(upload.name(), bytes)) {
            tryDeleteMarker(UploadMarker.forUpload(upload));
            return true;
        } else if (hasConflict.get()) {
            throw new UploadConflictException(upload.name(), serverName);
        }
        return false;
    }

    /** A request that is repeated after a lost response conflicts with itself. */
    private boolean hasContent(ObjectName name, byte[] bytes) throws IOException {
        VersionedContent current = readObject(name);
        return current != null && Arrays.equals(current.bytes(), bytes);
    }

    /** Repeats {@code request} with the argument false if the server does not implement its condition. */
    private static <T> T sendWithOptionalCondition(Function<Boolean, T> request) {
        try {
            return request.apply(true);
        } catch (S3Exception exception) {
            if (exception.statusCode() != HttpURLConnection.HTTP_NOT_IMPLEMENTED) {
                throw exception;
            }
            return request.apply(false);
        }
    }

    @Override
    public void deleteObject(ObjectName name) throws IOException {
        trySendRequest(
                "delete",
                name,
                Set.of(NO_SUCH_KEY),
                () -> client.deleteObject(
                        request -> request.bucket(name.bucket()).key(name.key())));
    }

    @Override
    public void deleteVersion(ObjectName name, String expectedVersion) throws IOException {
        trySendRequest("delete", name, Set.of(PRECONDITION_FAILED, NO_SUCH_KEY), () -> {
            var request = DeleteObjectRequest.builder().bucket(name.bucket()).key(name.key());
            return sendWithOptionalCondition(hasCondition -> client.deleteObject(
                    request.ifMatch(hasCondition ? expectedVersion : null).build()));
        });
    }

    @Override
    public Map<String, Long> listObjects(ObjectName directory, String namePrefix) throws IOException {
        Map<String, Long> sizesByName = listObjectsAndMarkers(directory, namePrefix);
        sizesByName.keySet().removeIf(UploadMarker::isMarkerName);
        return sizesByName;
    }

    private Map<String, Long> listObjectsAndMarkers(ObjectName directory, String namePrefix) throws IOException {
        String prefix = directory.getChildPrefix();
        return sendRequest("list", directory, () -> {
            Map<String, Long> sizesByName = new TreeMap<>();
            client
                    .listObjectsV2Paginator(
                            request -> request.bucket(directory.bucket()).prefix(prefix + namePrefix))
                    .contents()
                    .stream()
                    // Consoles create such an object for an empty directory.
                    .filter(object -> !object.key().endsWith("/"))
                    .forEach(object -> sizesByName.put(object.key().substring(prefix.length()), object.size()));
            return sizesByName;
        });
    }

    @Override
    public List<String> listDirectories(ObjectName directory) throws IOException {
        String prefix = directory.getChildPrefix();
        return sendRequest("list", directory, () -> client
                .listObjectsV2Paginator(request ->
                        request.bucket(directory.bucket()).prefix(prefix).delimiter("/"))
                .commonPrefixes()
                .stream()
                .map(child ->
                        child.prefix().substring(prefix.length(), child.prefix().length() - 1))
                .toList());
    }

    @Override
    public MultipartUpload startUpload(ObjectName name) throws IOException {
        var upload = new MultipartUpload(name, sendRequest("write", name, () -> client.createMultipartUpload(
                        request -> request.bucket(name.bucket()).key(name.key()).contentType(CONTENT_TYPE))
                .uploadId()));
        try {
            writeObject(UploadMarker.forUpload(upload).name(), List.of());
        } catch (ObjectStoreException refusal) {
            abortUpload(upload);
            throw refusal;
        }
        return upload;
    }

    @Override
    public String uploadPart(MultipartUpload upload, int partNumber, List<byte[]> chunks) throws IOException {
        String checksum = Md5Utils.md5AsBase64(openStream(chunks));
        return sendRequest("write", upload.name(), () -> sendPart(upload, partNumber, chunks, checksum));
    }

    private String sendPart(MultipartUpload upload, int partNumber, List<byte[]> chunks, String checksum) {
        return client.uploadPart(
                        request -> request.bucket(upload.name().bucket())
                                .key(upload.name().key())
                                .uploadId(upload.id())
                                .partNumber(partNumber)
                                .contentMD5(checksum),
                        createBody(chunks))
                .eTag();
    }

    private static CompleteMultipartUploadRequest.Builder createCompletion(
            MultipartUpload upload, List<String> partTags) {
        List<CompletedPart> parts = IntStream.range(0, partTags.size())
                .mapToObj(index -> CompletedPart.builder()
                        .partNumber(index + 1)
                        .eTag(partTags.get(index))
                        .build())
                .toList();
        return CompleteMultipartUploadRequest.builder()
                .bucket(upload.name().bucket())
                .key(upload.name().key())
                .uploadId(upload.id())
                .multipartUpload(content -> content.parts(parts));
    }

    @Override
    public void completeUpload(MultipartUpload upload, List<String> partTags) throws IOException {
        ObjectName name = upload.name();
        Optional<?> response = trySendRequest(
                "write",
                name,
                Set.of(NO_SUCH_UPLOAD),
                () -> client.completeMultipartUpload(
                        createCompletion(upload, partTags).build()));
        // A request that is repeated after a lost response finds the object instead of the upload.
        if (response.isEmpty()) {
            sendRequest(
                    "find the upload or the object",
                    name,
                    () -> client.headObject(
                            request -> request.bucket(name.bucket()).key(name.key())));
        }
        tryDeleteMarker(UploadMarker.forUpload(upload));
    }

    @Override
    public void abortUpload(MultipartUpload upload) throws IOException {
        ObjectName name = upload.name();
        trySendRequest(
                "abort the upload of",
                name,
                Set.of(NO_SUCH_UPLOAD),
                () -> client.abortMultipartUpload(
                        request -> request.bucket(name.bucket()).key(name.key()).uploadId(upload.id())));
        tryDeleteMarker(UploadMarker.forUpload(upload));
    }

    private void tryDeleteMarker(UploadMarker marker) throws IOException {
        try {
            deleteObject(marker.name());
        } catch (ObjectStoreException refusal) {
            // The marker of an ended upload is harmless, and the next listing deletes it.
        }
    }

    @Override
    public List<MultipartUpload> listUploads(ObjectName directory, String namePrefix) throws IOException {
        List<UploadMarker> markers = listObjectsAndMarkers(directory, namePrefix).keySet().stream()
                .filter(UploadMarker::isMarkerName)
                .map(name -> new UploadMarker(directory.resolveChild(name)))
                .toList();
        // The prefix also finds the uploads of release 0.5.0, which have no marker.
        Set<MultipartUpload> uploads =
                new LinkedHashSet<>(listUploadsByKey(directory, directory.getChildPrefix() + namePrefix));
        Set<UploadMarker> openMarkers =
                uploads.stream().map(UploadMarker::forUpload).collect(Collectors.toSet());
        for (UploadMarker marker : markers) {
            if (!openMarkers.contains(marker)) {
                List<MultipartUpload> markedUploads = listUploadsByKey(directory, marker.getUploadKey());
                uploads.addAll(markedUploads);
                if (markedUploads.stream().map(UploadMarker::forUpload).noneMatch(marker::equals)) {
                    tryDeleteMarker(marker);
                }
            }
        }
        return List.copyOf(uploads);
    }

    private List<MultipartUpload> listUploadsByKey(ObjectName directory, String keyPrefix) throws IOException {
        return sendRequest("list the uploads in", directory, () -> client
                .listMultipartUploadsPaginator(
                        request -> request.bucket(directory.bucket()).prefix(keyPrefix))
                .uploads()
                .stream()
                .map(upload -> new MultipartUpload(new ObjectName(directory.bucket(), upload.key()), upload.uploadId()))
                .toList());
    }

    private static RequestBody createBody(List<byte[]> chunks) {
        return RequestBody.fromContentProvider(
                () -> openStream(chunks),
                chunks.stream().mapToLong(chunk -> chunk.length).sum(),
                CONTENT_TYPE);
    }

    private static InputStream openStream(List<byte[]> chunks) {
        return new SequenceInputStream(Collections.enumeration(
                chunks.stream().map(ByteArrayInputStream::new).toList()));
    }

    private <T> T sendRequest(String action, ObjectName name, Supplier<T> request) throws IOException {
        return trySendRequest(action, name, Set.of(), request).orElseThrow();
    }

    /** Returns no response if the server answers with one of {@code expectedErrorCodes}. */
    private <T> Optional<T> trySendRequest(
            String action, ObjectName name, Set<String> expectedErrorCodes, Supplier<T> request) throws IOException {
        String cause;
        try {
            return Optional.of(request.get());
        } catch (S3Exception exception) {
            AwsErrorDetails error = exception.awsErrorDetails();
            String errorCode = Objects.requireNonNullElse(error.errorCode(), "");
            if (expectedErrorCodes.contains(errorCode)) {
                return Optional.empty();
            }
            cause = "status=%d %s%s"
                    .formatted(
                            exception.statusCode(),
                            errorCode,
                            error.errorMessage() == null ? "" : ": " + error.errorMessage());
        } catch (SdkException | UncheckedIOException exception) {
            cause = exception.getMessage();
        }
        throw new ObjectStoreException("Cannot %s %s on %s: %s".formatted(action, name, serverName, cause));
    }
}
