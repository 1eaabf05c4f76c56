package io.keylane.transfer.savepoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.storage.object.ObjectName;
import io.keylane.transfer.savepoint.TestSavepoints.TestRun;
import io.keylane.transfer.state.ErasureRequest;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Interleaves creations, rounds of a schedule, deletions and erasures on one object store. Each savepoint that was confirmed and not deleted must
 * restore exactly, and the schedule must keep its valid ones. {@code -Dkeylane.seed-count} runs more seeds.
 */
class SharedStorePropertyTest {
    private static final int COMMAND_COUNT = 40;
    private static final int MAX_CONCURRENT_COUNT = 4;
    private static final int KEPT_COUNT = 2;
    private static final List<String> MANUAL_NAMES = List.of("monday", "tuesday");

    /** The frequencies of create, schedule, delete and erase. Each seed has one of these. */
    private static final List<String> WORKLOADS = List.of("ccsssddee", "ccccsddde", "csssssdde", "csseeeeeeeeeeeee");

    private static final List<TestRun> RUNS = Stream.of("a", "b", "c", "d")
            .map(prefix -> TestSavepoints.createRun(prefix + "x", prefix + "y"))
            .toList();

    /** What is known about the savepoint of one epoch. */
    private static final class ExpectedSavepoint {
        final Set<String> savedKeys = new TreeSet<>();
        final Set<String> erasedKeys = new HashSet<>();
        String name;
        boolean isConfirmed;
        boolean isDeleted;
        boolean isDeletedByOperator;
    }

    /** A deletion covers the savepoints that are at {@code name} while it runs, if it was started for a complete one. */
    private record Deletion(MemoryObjectStore client, String name, boolean isByOperator) {}

    private final MemoryObjectStore store = new MemoryObjectStore();
    private final List<ExpectedSavepoint> savepointsByEpoch = new ArrayList<>();
    private final List<Deletion> runningDeletions = new ArrayList<>();
    private final Map<String, Set<String>> requestedKeysByName = new HashMap<>();
    private final IdentityHashMap<byte[], SavepointManifest> manifestsByBytes = new IdentityHashMap<>();
    private Map<String, SavepointManifest> intactManifestsByName = Map.of();
    private Random random;
    private String commandKinds;
    private String previousName = MANUAL_NAMES.get(0);
    private int minSeriesCount;
    private boolean hasConditionalDeletions = true;

    static LongStream generateSeeds() {
        return LongStream.range(0, Long.getLong("keylane.seed-count", 60));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void restoresEachConfirmedSavepointWithoutConditionalDeletions(long seed) throws IOException {
        hasConditionalDeletions = false;
        restoresEachConfirmedSavepoint(seed);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void restoresEachConfirmedSavepoint(long seed) throws IOException {
        random = new Random(seed);
        commandKinds = WORKLOADS.get((int) (seed % WORKLOADS.size()));
        var interleaver = new CommandInterleaver(store, random);
        for (int startedCount = 0; startedCount < COMMAND_COUNT || !interleaver.isIdle(); ) {
            if (startedCount < COMMAND_COUNT
                    && interleaver.getCommandCount() < MAX_CONCURRENT_COUNT
                    && random.nextInt(20) == 0) {
                startedCount++;
                interleaver.startCommand(selectCommand());
            } else if (interleaver.runStep()) {
                checkInvariants();
            }
        }

        for (ExpectedSavepoint savepoint : savepointsByEpoch) {
            if (savepoint.isConfirmed && !savepoint.isDeleted) {
                checkRestoredKeys(savepoint);
            }
        }
        for (int round = 0; round < KEPT_COUNT; round++) {
            runRound(store);
        }
        assertThat(readIntactManifests().keySet())
                .containsAll(listNames().stream()
                        .filter(name -> !MANUAL_NAMES.contains(name))
                        .toList());
        assertThat(listNames().stream().filter(name -> !MANUAL_NAMES.contains(name)))
                .hasSize(KEPT_COUNT);
        for (String name : listNames()) {
            openSavepoint(store, name).deleteSavepoint();
        }
        assertThat(store.objects).isEmpty();
    }

    private CommandInterleaver.Command selectCommand() throws IOException {
        List<String> names = new ArrayList<>(listNames());
        names.add(MANUAL_NAMES.get(0));
        // Commands conflict on the previous command's savepoint, and on the newest one.
        String name =
                switch (random.nextInt(4)) {
                    case 0 -> names.get(random.nextInt(names.size()));
                    case 1 -> names.get(Math.max(0, names.size() - 2));
                    default -> previousName;
                };
        previousName = name;
        String manualName = MANUAL_NAMES.contains(name) ? name : MANUAL_NAMES.get(random.nextInt(MANUAL_NAMES.size()));
        String baseName = names.get(random.nextInt(names.size()));
        char kind = commandKinds.charAt(random.nextInt(commandKinds.length()));
        // Most commands get a savepoint that they can change.
        if (kind == 'c' && findManifest(manualName) != null) {
            previousName = manualName;
            return client -> deleteSavepoint(client, manualName, true);
        } else if (kind == 'e' && findManifest(name) == null) {
            kind = MANUAL_NAMES.contains(name) ? 'c' : 's';
        }
        return switch (kind) {
            case 'c' ->
                client -> createSavepoint(
                        openSavepoint(client, manualName),
                        intactManifestsByName.containsKey(baseName) ? openSavepoint(client, baseName) : null);
            case 's' -> this::runRound;
            case 'd' -> client -> deleteSavepoint(client, name, true);
            default -> client -> eraseKey(client, name);
        };
    }

    private void createSavepoint(SavepointStorage storage, @Nullable SavepointStorage base) throws IOException {
        int firstIndex = random.nextInt(RUNS.size() - 1);
        List<TestRun> runs = RUNS.subList(firstIndex, firstIndex + 2);
        ExpectedSavepoint savepoint = new ExpectedSavepoint();
        savepoint.name = getName(storage);
        runs.forEach(run -> savepoint.savedKeys.addAll(run.keys()));
        savepointsByEpoch.add(savepoint);
        TestSavepoints.createSavepoint(storage, base, TestSavepoints.INSTANCE_ID, savepointsByEpoch.size() - 1, runs);
        savepoint.isConfirmed = true;
    }

    private void runRound(MemoryObjectStore client) throws IOException {
        var series = new SavepointSeries(client.openStorage("job"), TestSavepoints.INSTANCE_ID);
        SavepointSeries.Round round = series.planRound(Instant.EPOCH.plusSeconds(savepointsByEpoch.size()));
        createSavepoint(round.storage(), round.base());
        checkInvariants();
        series.deleteExpired(
                round, KEPT_COUNT, RunVerifier.LOCAL, storage -> deleteSavepoint(client, getName(storage), false));
    }

    private void deleteSavepoint(MemoryObjectStore client, String name, boolean isByOperator) throws IOException {
        var deletion = new Deletion(client, name, isByOperator);
        // The command's first request is the listing that it acts on.
        var observedClient = new MemoryObjectStore(store) {
            private boolean hasStarted;

            @Override
            void beginRead(ObjectName object) throws IOException {
                client.beginRead(object);
                if (!hasStarted && findManifest(name) != null) {
                    runningDeletions.add(deletion);
                    markDeletedSavepoints();
                }
                hasStarted = true;
            }

            @Override
            void sendWrite(ObjectName object, Runnable write) throws IOException {
                client.sendWrite(object, write);
            }

            @Override
            public void deleteVersion(ObjectName object, String expectedVersion) throws IOException {
                if (hasConditionalDeletions) {
                    super.deleteVersion(object, expectedVersion);
                } else {
                    deleteObject(object);
                }
            }
        };
        try {
            openSavepoint(observedClient, name).deleteSavepoint();
        } finally {
            runningDeletions.remove(deletion);
        }
    }

    /** An erasure of an operator that the savepoint lacks commits a manifest with the same content. */
    private void eraseKey(MemoryObjectStore client, String name) throws IOException {
        SavepointManifest manifest = intactManifestsByName.get(name);
        String key = RUNS.get(random.nextInt(RUNS.size())).keys().get(0);
        boolean hasOperator = random.nextBoolean();
        boolean rewrites = hasOperator && random.nextInt(4) > 0;
        ErasureRequest request = TestSavepoints.createErasure(hasOperator ? "counts" : "other", List.of(key));
        if (hasOperator) {
            requestedKeysByName.computeIfAbsent(name, unused -> new HashSet<>()).add(key);
        }
        SavepointEraser.eraseKeys(openSavepoint(client, name), request, true, Duration.ZERO);
        if (hasOperator && manifest != null) {
            getExpected(manifest).erasedKeys.add(key);
        }
        if (rewrites) {
            SavepointEraser.eraseKeys(openSavepoint(client, name), request, false, Duration.ZERO);
        }
    }

    private void markDeletedSavepoints() throws IOException {
        for (Deletion deletion : runningDeletions) {
            SavepointManifest manifest = findManifest(deletion.name);
            if (manifest != null) {
                getExpected(manifest).isDeleted = true;
                getExpected(manifest).isDeletedByOperator |= deletion.isByOperator;
            }
        }
    }

    private void checkInvariants() throws IOException {
        markDeletedSavepoints();
        Map<String, SavepointManifest> earlierManifests = intactManifestsByName;
        intactManifestsByName = readIntactManifests();
        for (String name : listNames()) {
            assertThat(findManifest(name) == null || intactManifestsByName.containsKey(name))
                    .as("The manifest of %s has its runs", name)
                    .isTrue();
        }
        earlierManifests.forEach((name, manifest) -> {
            if (getExpected(manifest).isDeletedByOperator
                    && !isIntact(getExpected(manifest))
                    && !MANUAL_NAMES.contains(name)) {
                minSeriesCount = Math.max(0, minSeriesCount - 1);
            }
        });
        minSeriesCount = Math.max(minSeriesCount, Math.min(KEPT_COUNT, countConfirmedRounds()));
        for (ExpectedSavepoint savepoint : savepointsByEpoch) {
            assertThat(!savepoint.isConfirmed || savepoint.isDeleted || isIntact(savepoint))
                    .as("The confirmed savepoint %s has its manifest and its runs", savepoint.name)
                    .isTrue();
        }
        assertThat(intactManifestsByName.keySet().stream()
                        .filter(name -> !MANUAL_NAMES.contains(name))
                        .count())
                .as("The number of valid savepoints in the series")
                .isGreaterThanOrEqualTo(minSeriesCount);
    }

    /** A round may still delete a savepoint in favor of a newer one that the operator has deleted, so only later ones count. */
    private int countConfirmedRounds() {
        List<ExpectedSavepoint> series = savepointsByEpoch.stream()
                .filter(savepoint -> !MANUAL_NAMES.contains(savepoint.name))
                .toList();
        String lastDeletedName = series.stream()
                .filter(savepoint -> savepoint.isDeletedByOperator)
                .map(savepoint -> savepoint.name)
                .max(String::compareTo)
                .orElse("");
        return (int) series.stream()
                .filter(savepoint ->
                        savepoint.isConfirmed && isIntact(savepoint) && savepoint.name.compareTo(lastDeletedName) > 0)
                .count();
    }

    private boolean isIntact(ExpectedSavepoint savepoint) {
        SavepointManifest manifest = intactManifestsByName.get(savepoint.name);
        return manifest != null && getExpected(manifest).equals(savepoint);
    }

    private Map<String, SavepointManifest> readIntactManifests() throws IOException {
        Map<String, SavepointManifest> manifestsByName = new HashMap<>();
        for (String name : listNames()) {
            SavepointManifest manifest = findManifest(name);
            if (manifest != null
                    && manifest.runs().listObjectNames().stream()
                            .allMatch(object -> store.objects.containsKey(
                                    new ObjectName("bucket", "job/keylane-runs/" + object)))) {
                manifestsByName.put(name, manifest);
            }
        }
        return manifestsByName;
    }

    private @Nullable SavepointManifest findManifest(String name) throws IOException {
        SavepointStorage storage = openSavepoint(store, name);
        byte[] bytes = storage.readManifestBytes();
        if (bytes != null && !manifestsByBytes.containsKey(bytes)) {
            manifestsByBytes.put(bytes, ManifestEnvelope.parseManifest(bytes, storage));
        }
        return manifestsByBytes.get(bytes);
    }

    private void checkRestoredKeys(ExpectedSavepoint savepoint) throws IOException {
        Set<String> keys = TestSavepoints.restoreKeys(openSavepoint(store, savepoint.name));
        assertThat(keys).isSubsetOf(savepoint.savedKeys).noneMatch(savepoint.erasedKeys::contains);
        keys.addAll(requestedKeysByName.getOrDefault(savepoint.name, Set.of()));
        assertThat(keys).containsAll(savepoint.savedKeys);
    }

    private ExpectedSavepoint getExpected(SavepointManifest manifest) {
        return savepointsByEpoch.get((int) manifest.checkpoint().epoch());
    }

    private List<String> listNames() throws IOException {
        return store.openStorage("job").listChildNames().stream()
                .filter(name -> !name.equals(RunPool.DIRECTORY_NAME))
                .toList();
    }

    private static SavepointStorage openSavepoint(MemoryObjectStore client, String name) {
        return client.openStorage("job/" + name);
    }

    private static String getName(SavepointStorage storage) {
        return storage.toString().substring(storage.toString().lastIndexOf('/') + 1);
    }
}
