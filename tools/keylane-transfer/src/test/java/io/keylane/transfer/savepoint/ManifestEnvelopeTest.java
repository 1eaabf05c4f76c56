package io.keylane.transfer.savepoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.keylane.node.admin.AdminJson;
import io.keylane.testsupport.KnownIssue;
import io.keylane.transfer.savepoint.TestSavepoints.TestRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestEnvelopeTest {
    private static final TestRun RUN = TestSavepoints.createRun("key");

    @TempDir
    Path directory;

    private SavepointAccess access;
    private SavepointDirectory storage;

    @BeforeEach
    void createSavepoint() throws IOException {
        access = TestSavepoints.createEncryptedAccess(directory, 1);
        storage = new SavepointDirectory(directory.resolve("savepoint"), access);
        TestSavepoints.createSavepoint(storage, null, RUN);
    }

    @Test
    void acceptsReformattedManifest() throws IOException {
        editEnvelope(envelope -> {});

        assertThat(TestSavepoints.restoreKeys(storage)).containsExactly("key");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesManifestThatWasEditedWithoutKey(boolean claimsEarlierVersion) throws IOException {
        editEnvelope(envelope -> {
            envelope.withObject("/savepoint/runs").putArray("shards").addArray();
            if (claimsEarlierVersion) {
                envelope.put("format_version", 4).remove(List.of("signature", "commit_id"));
            }
        });

        assertThatThrownBy(() -> Savepoint.open(storage)).hasMessageEndingWith("its signature does not match");
        assertThatThrownBy(() -> SavepointEraser.eraseKeys(
                        storage, TestSavepoints.createErasure(List.of("key")), true, Duration.ZERO))
                .hasMessageEndingWith("its signature does not match");
    }

    @KnownIssue("listed-17: manifests of release 0.4.0 have no signature, and an increment keeps their data key.")
    @Test
    void failsToRefuseEditedManifestWithWrappedKeyOfEarlierRelease() throws IOException, GeneralSecurityException {
        DataKey dataKey =
                storage.unwrapKey(SavepointManifest.readManifest(storage).findWrappedKey());
        byte[] operatorKey = Base64.getDecoder().decode(Files.readString(directory.resolve("key-1")));
        Cipher cipher = Cipher.getInstance("AESWrap");
        cipher.init(Cipher.WRAP_MODE, new SecretKeySpec(operatorKey, "AES"));
        String earlierWrappedKey =
                Base64.getEncoder().encodeToString(cipher.wrap(new SecretKeySpec(dataKey.bytes(), "AES")));

        editEnvelope(envelope -> {
            envelope.withObject("/savepoint/runs")
                    .put("wrapped_key", earlierWrappedKey)
                    .putArray("shards")
                    .addArray();
            envelope.put("format_version", 4).remove(List.of("signature", "commit_id"));
        });

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(catchThrowable(() -> SavepointManifest.readManifest(storage)))
                        .isNotNull());
    }

    @Test
    void refusesUnencryptedSavepointForKeyButErasesFromIt() throws IOException {
        Path path = directory.resolve("unencrypted");
        var withoutKey = new SavepointDirectory(path, SavepointAccess.LOCAL);
        var withKey = new SavepointDirectory(path, access);
        TestSavepoints.createSavepoint(withoutKey, null, RUN);

        assertThatThrownBy(() -> Savepoint.open(withKey)).hasMessageContaining("is not encrypted");
        SavepointEraser.eraseKeys(withKey, TestSavepoints.createErasure(List.of("key")), true, Duration.ZERO);
        assertThat(TestSavepoints.restoreKeys(withoutKey)).isEmpty();
    }

    @Test
    void formatsEqualContentDifferentlyForEachCommit() throws IOException {
        SavepointManifest manifest = SavepointManifest.readManifest(storage);

        assertThat(ManifestEnvelope.formatManifest(manifest, storage))
                .isNotEqualTo(ManifestEnvelope.formatManifest(manifest, storage));
    }

    /** Keeps the checksum valid. */
    private void editEnvelope(Consumer<ObjectNode> edit) throws IOException {
        Path file = storage.getPath().resolve(SavepointManifest.FILE_NAME);
        var envelope = (ObjectNode) AdminJson.MAPPER.readTree(file.toFile());
        edit.accept(envelope);
        CRC32C checksum = new CRC32C();
        checksum.update(AdminJson.MAPPER.writeValueAsBytes(envelope.get("savepoint")));
        Files.writeString(file, envelope.put("checksum", checksum.getValue()).toString());
    }
}
