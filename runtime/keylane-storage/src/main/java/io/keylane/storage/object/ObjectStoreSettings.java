package io.keylane.storage.object;

import io.keylane.node.config.Setting;
import io.keylane.node.config.SettingParsers;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The settings with which storage nodes and commands override the {@code AWS_} environment variables. None is secret. */
public final class ObjectStoreSettings {
    public static final Setting<Optional<URI>> ENDPOINT = new Setting<>(
            "s3.endpoint",
            "auto",
            "The URL of the S3-compatible server for savepoints; auto is AWS_ENDPOINT_URL_S3, AWS_ENDPOINT_URL or Amazon S3.",
            SettingParsers.createOptionalParser("auto", ObjectStoreSettings::parseEndpoint));
    public static final Setting<Optional<String>> REGION = new Setting<>(
            "s3.region",
            "auto",
            "The region of the bucket; auto is AWS_REGION, or that of the AWS profile or instance.",
            SettingParsers.createOptionalParser("auto", SettingParsers::parseNonEmptyText));
    public static final Setting<Optional<Path>> CREDENTIALS_FILE = new Setting<>(
            "s3.credentials-file",
            "auto",
            "A file in the format of ~/.aws/credentials; auto is AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or the AWS profile or role.",
            SettingParsers.createOptionalParser("auto", SettingParsers::parsePath));

    public static final List<Setting<?>> ALL = List.of(ENDPOINT, REGION, CREDENTIALS_FILE);

    private ObjectStoreSettings() {}

    public static URI parseEndpoint(String text) {
        if (!text.matches("https?://[^@?#\\s]+")) {
            throw new IllegalArgumentException(
                    "expected an endpoint of the form https://HOST or http://HOST:PORT, without credentials");
        }
        return URI.create(text);
    }
}
