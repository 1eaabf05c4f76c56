package io.keylane.transfer.savepoint;

import io.keylane.admin.ClusterUnavailableException;
import io.keylane.node.StartupException;
import io.keylane.storage.object.ObjectStoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The scheduled savepoints of one job instance, which are named {@code TIME-INSTANCE} in {@code parent}. Those of another instance are
 * no part of it, so a job that starts again on empty state never causes the deletion of its predecessor's.
 */
public record SavepointSeries(SavepointStorage parent, String jobInstanceId) {
    private static final String TIME_PATTERN = "\\d{8}T\\d{6}Z";
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    /** The next savepoint, the one whose runs it shares, and the earlier ones of all series in the parent, newest first. */
    public record Round(
            String jobInstanceId,
            SavepointStorage storage,
            @Nullable SavepointStorage base,
            List<SavepointStorage> earlierSavepoints) {}

    public interface Deleter {
        void deleteSavepoint(SavepointStorage storage) throws IOException;
    }

    /** Refuses to continue an encrypted series without a key. */
    public Round planRound(Instant now) throws IOException {
        List<String> names = listNames();
        SavepointStorage base = findBase(names);
        List<SavepointStorage> earlierSavepoints = parent.listChildNames().stream()
                .filter(name -> name.matches(TIME_PATTERN + "-.+"))
                .sorted(Comparator.reverseOrder())
                .map(parent::resolveChild)
                .toList();
        return new Round(jobInstanceId, selectNext(names, now), base, earlierSavepoints);
    }

    /** Returns the newest savepoint with an intact manifest, if the next one can share its runs. */
    private @Nullable SavepointStorage findBase(List<String> names) throws IOException {
        OperatorKeys keys = parent.access.keys();
        for (String name : names) {
            SavepointStorage storage = parent.resolveChild(name);
            SavepointManifest manifest = tryReadManifest(storage);
            if (manifest == null || !manifest.jobInstanceId().equals(jobInstanceId)) {
                continue;
            } else if (manifest.findWrappedKey() != null && keys.isEmpty()) {
                throw new StartupException(
                        "%s is encrypted. Name a key with --encryption-key, or another PARENT for unencrypted savepoints"
                                .formatted(storage));
            }
            return keys.canShareRuns(manifest.findWrappedKey()) ? storage : null;
        }
        return null;
    }

    /** Returns null for an interrupted savepoint or a damaged manifest. */
    static @Nullable SavepointManifest tryReadManifest(SavepointStorage storage) throws IOException {
        byte[] bytes = storage.readManifestBytes();
        try {
            return bytes == null ? null : ManifestEnvelope.parseManifest(bytes, storage);
        } catch (StartupException damaged) {
            return null;
        }
    }

    /** Returns the newest savepoint if it can be continued, or else a new one, which is the newest even if the clock was set back. */
    private SavepointStorage selectNext(List<String> names, Instant now) throws IOException {
        if (!names.isEmpty() && canContinue(parent.resolveChild(names.get(0)))) {
            return parent.resolveChild(names.get(0));
        }
        Instant earliest = names.isEmpty()
                ? now
                : TIME_FORMAT
                        .parse(names.get(0).split("-", 2)[0], Instant::from)
                        .plusSeconds(1);
        return parent.resolveChild(TIME_FORMAT.format(now.isAfter(earliest) ? now : earliest) + getSuffix());
    }

    private static boolean canContinue(SavepointStorage storage) throws IOException {
        try {
            storage.prepareCreation();
            return true;
        } catch (StartupException hasManifestOrOtherFiles) {
            return false;
        }
    }

    /**
     * Deletes the savepoints that are older than {@code keptCount} valid ones, once {@code round} has succeeded.
     *
     * @return a message for each savepoint that could not be deleted, which does not affect the others
     */
    public List<String> deleteExpired(Round round, int keptCount, RunVerifier runVerifier, Deleter deleter) {
        List<String> expiredNames;
        try {
            expiredNames = listExpired(new SeriesVerifier(round, runVerifier), keptCount);
        } catch (IOException | UncheckedIOException exception) {
            return List.of("Cannot list the savepoints in %s: %s"
                    .formatted(parent, ObjectStoreException.describeFailure(exception)));
        }
        List<String> failures = new ArrayList<>();
        for (String name : expiredNames) {
            SavepointStorage storage = parent.resolveChild(name);
            try {
                SavepointManifest manifest = tryReadManifest(storage);
                if (manifest == null || manifest.jobInstanceId().equals(jobInstanceId)) {
                    deleter.deleteSavepoint(storage);
                }
            } catch (IOException | UncheckedIOException | StartupException | ClusterUnavailableException exception) {
                failures.add(
                        "Cannot delete %s: %s".formatted(storage, ObjectStoreException.describeFailure(exception)));
            }
        }
        return failures;
    }

    /** Verifies no savepoint once too few remain for any to expire. */
    private List<String> listExpired(SeriesVerifier verifier, int keptCount) throws IOException {
        List<String> names = listNames();
        int missingCount = keptCount;
        for (int index = 0; index + missingCount < names.size(); index++) {
            if (verifier.isValid(parent.resolveChild(names.get(index))) && --missingCount == 0) {
                return names.subList(index + 1, names.size());
            }
        }
        return List.of();
    }

    /** Returns the newest first. It omits a prefix without objects, which some S3 servers list after the deletion of its savepoint. */
    private List<String> listNames() throws IOException {
        List<String> names = new ArrayList<>();
        for (String name : parent.listChildNames()) {
            if (name.matches(TIME_PATTERN + Pattern.quote(getSuffix()))
                    && parent.resolveChild(name).hasFiles()) {
                names.add(name);
            }
        }
        names.sort(Comparator.reverseOrder());
        return names;
    }

    private String getSuffix() {
        return "-" + jobInstanceId.split("-", 2)[0];
    }
}
