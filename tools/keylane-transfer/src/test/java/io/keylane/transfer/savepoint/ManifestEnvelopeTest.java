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

    @Test
    void refusesIncrementWithWrappedKeyOfBaseFromEarlierRelease() throws IOException, GeneralSecurityException {
        String earlierWrappedKey = convertToEarlierRelease();
        SavepointDirectory base = storage;
        assertThat(TestSavepoints.restoreKeys(base)).containsExactly("key");
        storage = new SavepointDirectory(directory.resolve("increment"), access);
        TestSavepoints.createSavepoint(storage, base, RUN, TestSavepoints.createRun("later"));

        editEnvelope(envelope -> {
            envelope.withObject("/savepoint/runs").put("wrapped_key", earlierWrappedKey);
            envelope.withArray("/savepoint/runs/shards/0").remove(0);
            envelope.put("format_version", 4).remove(List.of("signature", "commit_id"));
        });

        assertThatThrownBy(() -> TestSavepoints.restoreKeys(storage)).hasMessageContaining("is damaged");
    }

    @KnownIssue("An assumption: nothing in a savepoint of release 0.4.0 depends on both its key and its manifest.")
    @Test
    void failsToRefuseEditedManifestOfEarlierRelease() throws IOException, GeneralSecurityException {
        convertToEarlierRelease();

        editEnvelope(envelope -> envelope.withArray("/savepoint/runs/shards/0").remove(0));

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(catchThrowable(() -> TestSavepoints.restoreKeys(storage)))
                        .isNotNull());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void opensNoRunWithFormerKeyAfterRotation(boolean isInterrupted) throws IOException {
        SavepointDirectory base = isInterrupted ? null : storage;
        Path rotatedPath = directory.resolve("rotated");
        var rotated = new SavepointDirectory(rotatedPath, TestSavepoints.createEncryptedAccess(directory, 2, 1));
        DataKey leakedKey =
                storage.unwrapKey(SavepointManifest.readManifest(storage).findWrappedKey());
        if (isInterrupted) {
            CreationFence.storeKey(Files.createDirectory(rotatedPath), leakedKey);
        }
        TestSavepoints.createSavepoint(rotated, base, RUN);
        SavepointAccess newAccess = TestSavepoints.createEncryptedAccess(directory, 2);
        var later = new SavepointDirectory(directory.resolve("later"), newAccess);
        TestRun laterRun = TestSavepoints.createRun("later");

        TestSavepoints.createSavepoint(later, new SavepointDirectory(rotatedPath, newAccess), RUN, laterRun);

        long runId = laterRun.summary().runId();
        assertThat(RunFile.isIntact(RunFile.getPath(later.getPath(), 0, runId), runId, leakedKey))
                .isFalse();
        assertThat(TestSavepoints.restoreKeys(later)).containsExactly("key", "later");
        assertThat(Files.isSameFile(
                        RunFile.getPath(later.getPath(), 0, RUN.summary().runId()),
                        RunFile.getPath(rotatedPath, 0, RUN.summary().runId())))
                .isTrue();
    }

    /** Returns the wrapped key, which lacks the marker of a signature. */
    private String convertToEarlierRelease() throws IOException, GeneralSecurityException {
        DataKey dataKey =
                storage.unwrapKey(SavepointManifest.readManifest(storage).findWrappedKey());
        byte[] operatorKey = Base64.getDecoder().decode(Files.readString(directory.resolve("key-1")));
        Cipher cipher = Cipher.getInstance("AESWrap");
        cipher.init(Cipher.WRAP_MODE, new SecretKeySpec(operatorKey, "AES"));
        String wrappedKey = Base64.getEncoder().encodeToString(cipher.wrap(new SecretKeySpec(dataKey.bytes(), "AES")));
        editEnvelope(envelope -> {
            envelope.withObject("/savepoint/runs").put("wrapped_key", wrappedKey);
            envelope.put("format_version", 4).remove(List.of("signature", "commit_id"));
        });
        return wrappedKey;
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
