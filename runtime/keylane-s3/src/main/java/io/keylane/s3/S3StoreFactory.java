package io.keylane.s3;

import io.keylane.node.config.Configuration;
import io.keylane.storage.object.ObjectStore;
import io.keylane.storage.object.ObjectStore.ObjectStoreFactory;
import io.keylane.storage.object.ObjectStoreException;
import io.keylane.storage.object.ObjectStoreSettings;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSupplier;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Configures the S3 client from the settings, and otherwise as the AWS SDK does by default. */
public final class S3StoreFactory implements ObjectStoreFactory {
    /** With the SDK's backoff, a request survives about a minute of throttling. {@code AWS_MAX_ATTEMPTS} overrides it. */
    private static final int DEFAULT_ATTEMPT_COUNT = 10;

    private static final int MAX_CONNECTION_COUNT = 256;

    /** A blocked write to a socket has no timeout of its own. */
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(2);

    @Override
    public ObjectStore openStore(Configuration configuration, @Nullable String serverName) throws IOException {
        // At the debug level, these libraries log session tokens and the bodies of requests.
        System.setProperty("org.slf4j.simpleLogger.log.software.amazon", "error");
        System.setProperty("org.slf4j.simpleLogger.log.org.apache.hc", "error");
        try {
            Optional<URI> configured = findEndpoint(configuration);
            Optional<URI> endpoint = serverName == null
                    ? configured
                    : Optional.of(ObjectStoreSettings.parseEndpoint(
                            configured.map(URI::getScheme).orElse("https") + "://" + serverName));
            S3ClientBuilder builder = createBuilder().region(findRegion(configuration));
            // Other servers than Amazon's rarely have a host name per bucket.
            endpoint.ifPresent(uri -> builder.endpointOverride(uri).forcePathStyle(true));
            builder.crossRegionAccessEnabled(endpoint.isEmpty());
            configuration
                    .get(ObjectStoreSettings.CREDENTIALS_FILE)
                    .ifPresent(file -> builder.credentialsProvider(ProfileCredentialsProvider.builder()
                            .profileFile(ProfileFileSupplier.reloadWhenModified(file, ProfileFile.Type.CREDENTIALS))
                            .build()));
            return new S3Store(builder.build(), endpoint.map(URI::getAuthority).orElse("Amazon S3"));
        } catch (SdkException | IllegalArgumentException | IllegalStateException exception) {
            throw new ObjectStoreException("Cannot create the S3 client: " + exception.getMessage());
        }
    }

    /** Not all compatible servers accept the SDK's checksum trailers and chunks, so {@link S3Store} sends {@code Content-MD5}. */
    private static S3ClientBuilder createBuilder() {
        return S3Client.builder()
                .httpClientBuilder(Apache5HttpClient.builder().maxConnections(MAX_CONNECTION_COUNT))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
                .overrideConfiguration(client -> client.apiCallAttemptTimeout(ATTEMPT_TIMEOUT)
                        .addExecutionInterceptor(new ConflictRecorder())
                        .retryStrategy(AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(SdkSystemSetting.AWS_MAX_ATTEMPTS
                                        .getIntegerValue()
                                        .orElse(DEFAULT_ATTEMPT_COUNT))
                                .circuitBreakerEnabled(false)
                                .retryOnException(S3StoreFactory::isConcurrentRequest)
                                .build()));
    }

    /** Status 409 is no refusal: the other request for the object may be an earlier attempt of this one, and may still succeed or fail. */
    private static boolean isConcurrentRequest(Throwable failure) {
        return failure instanceof S3Exception exception && exception.statusCode() == HttpURLConnection.HTTP_CONFLICT;
    }

    private static Optional<URI> findEndpoint(Configuration configuration) {
        return configuration.get(ObjectStoreSettings.ENDPOINT).or(() -> Stream.of(
                        "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
                .map(name -> System.getenv().getOrDefault(name, "").strip())
                .filter(value -> !value.isEmpty())
                .findFirst()
                .map(ObjectStoreSettings::parseEndpoint));
    }

    private static Region findRegion(Configuration configuration) throws IOException {
        try {
            return configuration
                    .get(ObjectStoreSettings.REGION)
                    .or(SdkSystemSetting.AWS_REGION::getStringValue)
                    // The variable of the AWS command line, which the SDK ignores.
                    .or(() -> Optional.ofNullable(System.getenv("AWS_DEFAULT_REGION")))
                    .map(Region::of)
                    .orElseGet(() -> new DefaultAwsRegionProviderChain().getRegion());
        } catch (SdkException exception) {
            throw new ObjectStoreException(
                    "The S3 client has no region. Set AWS_REGION or " + ObjectStoreSettings.REGION.name());
        }
    }
}
