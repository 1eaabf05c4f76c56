package io.keylane.transfer.state;

import io.keylane.api.JobGraph;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.transfer.editor.ErasedKeys;
import io.keylane.transfer.editor.ErasedKeys.KeyDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The keys to erase, independent of a catalog, whose key formats may be those of an earlier release.
 *
 * @param mapNames the map states, as {@code OPERATOR/STATE}, that lose the keys as map keys
 * @param keySerializer returns the keys in a format
 * @param deletions what the job has committed so far
 */
public record ErasureRequest(
        String erasureId,
        JobGraph graph,
        String operator,
        List<String> mapNames,
        Function<ValueJson<?>, List<byte[]>> keySerializer,
        Deletions deletions) {
    /**
     * @param keyCountsByCommit how many of the first keys were deleted through each commit
     * @param earlierCheckpoints those of the savepoints that existed before the first deletion. They can be higher than the commits, since a
     *     copy of a cluster continues the same job instance.
     */
    public record Deletions(
            String jobInstanceId,
            NavigableMap<CheckpointId, Integer> keyCountsByCommit,
            Set<CheckpointId> earlierCheckpoints) {
        public Deletions(String jobInstanceId, NavigableMap<CheckpointId, Integer> keyCountsByCommit) {
            this(jobInstanceId, keyCountsByCommit, Set.of());
        }

        /** Returns how many of the first keys have only later state in a savepoint of {@code checkpoint}. */
        public int countDeletedKeys(String savedInstanceId, CheckpointId checkpoint) {
            Map.Entry<CheckpointId, Integer> commit = keyCountsByCommit.floorEntry(checkpoint);
            return commit != null && savedInstanceId.equals(jobInstanceId) && !earlierCheckpoints.contains(checkpoint)
                    ? commit.getValue()
                    : 0;
        }
    }

    public ErasureRequest(
            String erasureId,
            JobGraph graph,
            String operator,
            List<String> mapNames,
            Function<ValueJson<?>, List<byte[]>> keySerializer) {
        this(erasureId, graph, operator, mapNames, keySerializer, new Deletions("", new TreeMap<>()));
    }

    public ErasureRequest withDeletions(Deletions newDeletions) {
        return new ErasureRequest(erasureId, graph, operator, mapNames, keySerializer, newDeletions);
    }

    /** Returns whether {@code name} is {@code operator}, or that of one of {@code mapNames}. */
    public boolean changesOperator(String name) {
        return operator.equals(name) || mapNames.stream().anyMatch(mapName -> mapName.startsWith(name + "/"));
    }

    /** Returns the names of the map states of {@code catalog}. */
    public static List<String> listMapNames(StateCatalog catalog) {
        return catalog.schemas().stream()
                .filter(schema -> schema.kind() == StateSchema.Kind.MAP)
                .map(ErasureRequest::formatName)
                .toList();
    }

    public StateCatalog describeDeclaredStates() {
        return StateCatalog.EMPTY.withSchemas(StateSchema.describeGraph(graph).stream()
                .filter(schema -> !schema.isRemoved())
                .toList());
    }

    public static String formatName(StateSchema schema) {
        return schema.operator() + "/" + schema.state();
    }

    /** Returns the keys of {@code operator}, or none if {@code catalog} lacks it. */
    public List<byte[]> serializeKeys(StateCatalog catalog) {
        ValueJson<?> format = StateFormat.findKeyFormat(graph, catalog, operator);
        return format == null ? List.of() : keySerializer.apply(format);
    }

    /** The result has only the targets that {@code catalog} has. */
    public ErasedKeys hashKeys(StateCatalog catalog, long hashSeed) {
        List<ErasedKeys.Target> targets = new ArrayList<>();
        List<byte[]> keys = serializeKeys(catalog);
        if (!keys.isEmpty()) {
            targets.add(new ErasedKeys.Target(operator, "", KeyDigest.computeDigests(hashSeed, keys)));
        }
        for (int stateId = 0; stateId < catalog.schemas().size(); stateId++) {
            StateSchema schema = catalog.schemas().get(stateId);
            if (schema.kind() == StateSchema.Kind.MAP && mapNames.contains(formatName(schema))) {
                List<byte[]> mapKeys = keySerializer.apply(StateFormat.getMapKeyFormat(graph, catalog, stateId));
                targets.add(new ErasedKeys.Target(
                        schema.operator(), schema.state(), KeyDigest.computeDigests(hashSeed, mapKeys)));
            }
        }
        return new ErasedKeys(hashSeed, targets);
    }
}
