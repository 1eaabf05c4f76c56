package io.keylane.transfer.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminJson;
import java.io.CharConversionException;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a {@link SavepointManifest}. The checksum and the signature cover the stored fields rather than their text, so line
 * endings and indentation do not matter, and they still match when a later release has added fields.
 *
 * @param commitId unique, so that a conditional write never mistakes a later manifest for the one that it has read; null before version 5
 * @param signature see {@link DataKey#computeSignature}; null without encryption, and before version 5
 */
record ManifestEnvelope(
        int formatVersion,
        @Nullable String commitId,
        long checksum,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String signature,
        @Nullable JsonNode savepoint) {
    private static final int FORMAT_VERSION = 5;

    private static final ObjectMapper MAPPER = createMapper();

    /** The {@link PendingErasures} are one string, which exceeds Jackson's default limit at about 650,000 hashes. */
    private static ObjectMapper createMapper() {
        ObjectMapper mapper = AdminJson.MAPPER.copy();
        mapper.getFactory()
                .setStreamReadConstraints(StreamReadConstraints.builder()
                        .maxStringLength(Integer.MAX_VALUE)
                        .build());
        return mapper;
    }

    /** Fails unless {@link #parseManifest} accepts the result, which may replace the only readable manifest of {@code storage}. */
    static String formatManifest(SavepointManifest manifest, SavepointStorage storage) throws IOException {
        byte[] content = MAPPER.writeValueAsBytes(manifest);
        String wrappedKey = manifest.findWrappedKey();
        var envelope = new ManifestEnvelope(
                FORMAT_VERSION,
                UUID.randomUUID().toString(),
                computeChecksum(content),
                wrappedKey == null ? null : storage.unwrapKey(wrappedKey).computeSignature(content),
                MAPPER.valueToTree(manifest));
        String text = MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(envelope) + "\n";
        parseManifest(text.getBytes(UTF_8), storage);
        return text;
    }

    /** Checks the signature if the command has the savepoint's key, without which it can use no run. */
    static SavepointManifest parseManifest(byte[] bytes, SavepointStorage storage) throws IOException {
        String file = storage.resolveChild(SavepointManifest.FILE_NAME).toString();
        try {
            return unwrapEnvelope(file, MAPPER.readValue(bytes, ManifestEnvelope.class), storage.access.keys());
        } catch (JacksonException exception) {
            int lineNumber = exception.getLocation() == null
                    ? 1
                    : exception.getLocation().getLineNr();
            throw new StartupException(
                    "%s:%d: %s".formatted(file, lineNumber, exception.getOriginalMessage()), exception);
        } catch (CharConversionException exception) {
            throw new StartupException("%s is damaged: %s".formatted(file, exception.getMessage()), exception);
        }
    }

    private static SavepointManifest unwrapEnvelope(String file, @Nullable ManifestEnvelope envelope, OperatorKeys keys)
            throws IOException {
        if (envelope != null && (envelope.formatVersion < 1 || envelope.formatVersion > FORMAT_VERSION)) {
            throw new StartupException("%s has format_version=%d, but this release reads 1 to %d"
                    .formatted(file, envelope.formatVersion, FORMAT_VERSION));
        }
        byte[] content = MAPPER.writeValueAsBytes(envelope == null ? null : envelope.savepoint);
        if (envelope == null || envelope.savepoint == null || computeChecksum(content) != envelope.checksum) {
            throw new StartupException("%s is damaged: its checksum does not match".formatted(file));
        }
        SavepointManifest manifest = MAPPER.treeToValue(envelope.savepoint, SavepointManifest.class);
        DataKey key = keys.tryUnwrapKey(manifest.findWrappedKey());
        if (key != null && !key.acceptsSignature(content, envelope.signature)) {
            throw new StartupException(
                    "%s was changed without --encryption-key: its signature does not match".formatted(file));
        }
        return manifest;
    }

    /** Returns the names in the {@link RunPool} that {@code bytes} has, even with another version or a wrong checksum. */
    static List<String> parseObjectNames(byte[] bytes) throws IOException {
        try {
            return MAPPER.readTree(bytes).path("savepoint").path("runs").findValuesAsText("object");
        } catch (JacksonException | CharConversionException malformed) {
            return List.of();
        }
    }

    /** Processes compare the result. Jackson orders the properties of getters as reflection does, which differs between JVMs. */
    static long computeChecksum(SavepointManifest manifest) throws IOException {
        return computeChecksum(MAPPER.writer()
                .with(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
                .writeValueAsBytes(MAPPER.valueToTree(manifest)));
    }

    private static long computeChecksum(byte[] content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content);
        return checksum.getValue();
    }
}
