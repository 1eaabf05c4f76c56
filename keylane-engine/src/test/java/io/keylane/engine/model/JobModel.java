package io.keylane.engine.model;

import static io.keylane.engine.model.PromiseViolation.Promise.P2;
import static io.keylane.engine.model.PromiseViolation.Promise.P4;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.function.Timer;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.format.KeyGroups;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Checks the completed checkpoints of a {@link ProgramJob} in order, and computes the state that each must hold. */
public final class JobModel {
    /** The entries of one shard at one checkpoint, without those that are expired at {@code watermark}. */
    public record ShardState(long watermark, Set<StoredEntry> entries) {
        /** Checks the entries that {@code holder} stores. It may or may not have reclaimed the expired ones. */
        public void checkEntries(List<StoredEntry> storedEntries, String holder) {
            Set<StoredEntry> unexpected = storedEntries.stream()
                    .filter(entry -> !entry.isExpired(watermark))
                    .collect(Collectors.toCollection(HashSet::new));
            if (!unexpected.equals(entries)) {
                Set<StoredEntry> missing = new HashSet<>(entries);
                missing.removeAll(unexpected);
                unexpected.removeAll(entries);
                throw new PromiseViolation(P2, "%s has%n  unexpected=%s%n  missing=%s", holder, unexpected, missing);
            }
        }
    }

    private record OperatorKey(String operator, String key) {}

    private final Program program;
    private final InputLog<InputRecord> input;
    private final long[] offsets;
    private final long[] partitionWatermarks;
    private final Map<OperatorKey, KeyModel> keys = new LinkedHashMap<>();
    private long[] keyGroupWatermarks;

    public JobModel(
            Program program, InputLog<InputRecord> input, List<SourcePosition> startPositions, int keyGroupCount) {
        this.program = program;
        this.input = input;
        this.offsets = new long[input.getPartitionCount()];
        this.partitionWatermarks = new long[offsets.length];
        this.keyGroupWatermarks = new long[keyGroupCount];
        startPositions.forEach(position -> offsets[position.partition()] = position.offset());
        Arrays.fill(partitionWatermarks, Long.MIN_VALUE);
        Arrays.fill(keyGroupWatermarks, Long.MIN_VALUE);
    }

    /**
     * Checks the next completed checkpoint, and returns the expected state of each shard.
     *
     * @param outputs all since the previous completed checkpoint, in order for each key
     */
    public List<ShardState> checkCheckpoint(
            List<SourcePosition> positions, long[] newKeyGroupWatermarks, List<Observation> outputs) {
        if (positions.stream().map(SourcePosition::partition).distinct().count() != offsets.length) {
            throw new PromiseViolation(P2, "positions=%s must have partitionCount=%d", positions, offsets.length);
        }
        positions.forEach(this::readInput);
        long inputWatermark = getInputWatermark();
        for (Observation output : outputs) {
            getKeyModel(output.operator(), output.key()).checkOutput(output, inputWatermark);
        }
        List<ShardState> shards = new ArrayList<>();
        for (int keyGroup = 0; keyGroup < keyGroupWatermarks.length; keyGroup++) {
            long watermark = newKeyGroupWatermarks[keyGroup];
            if (watermark < keyGroupWatermarks[keyGroup] || watermark > inputWatermark) {
                throw new PromiseViolation(
                        P4,
                        "keyGroup=%d has watermark=%d, expected at least %d and at most %d",
                        keyGroup,
                        watermark,
                        keyGroupWatermarks[keyGroup],
                        inputWatermark);
            }
            shards.add(new ShardState(watermark, new HashSet<>()));
        }
        keyGroupWatermarks = newKeyGroupWatermarks.clone();
        keys.forEach((operatorKey, model) -> {
            ShardState shard = shards.get(getKeyGroup(operatorKey.key()));
            model.checkCut(shard.watermark());
            model.streamEntries()
                    .filter(entry -> !entry.isExpired(shard.watermark()))
                    .forEach(shard.entries()::add);
        });
        return shards;
    }

    /** Returns whether the last checkpoint covers all input, and all timers that the input makes due. */
    public boolean isCaughtUp() {
        long inputWatermark = getInputWatermark();
        return IntStream.range(0, offsets.length)
                        .allMatch(partition -> offsets[partition] == input.getEndOffset(partition))
                && Arrays.stream(keyGroupWatermarks).allMatch(watermark -> watermark == inputWatermark);
    }

    /** Returns whether the last checkpoint covers the end of all partitions, and so leaves no timer. */
    public boolean isFinished() {
        return isCaughtUp() && getInputWatermark() == Timer.END_OF_INPUT_MILLIS;
    }

    public String describeProgress() {
        return "offsets=%s endOffsets=%s inputWatermark=%d keyGroupWatermarks=%s"
                .formatted(
                        Arrays.toString(offsets),
                        IntStream.range(0, offsets.length)
                                .mapToObj(input::getEndOffset)
                                .toList(),
                        getInputWatermark(),
                        Arrays.toString(keyGroupWatermarks));
    }

    private void readInput(SourcePosition position) {
        int partition = position.partition();
        if (position.offset() < offsets[partition]) {
            throw new PromiseViolation(P2, "%s is before the previous offset=%d", position, offsets[partition]);
        }
        for (; offsets[partition] < position.offset(); offsets[partition]++) {
            input.findRecord(partition, offsets[partition]).ifPresent(this::addRecord);
        }
        if (position.hasEnded() && input.hasEnded(partition) && offsets[partition] == input.getEndOffset(partition)) {
            partitionWatermarks[partition] = Timer.END_OF_INPUT_MILLIS;
        }
        if (position.watermark() != partitionWatermarks[partition]) {
            throw new PromiseViolation(P4, "%s must have watermark=%d", position, partitionWatermarks[partition]);
        }
    }

    private void addRecord(InputRecord record) {
        long priorWatermark = partitionWatermarks[record.partition()];
        for (String operator : program.operators()) {
            program.selectKey(operator, record)
                    .ifPresent(key -> getKeyModel(operator, key).addRecord(record, priorWatermark));
        }
        partitionWatermarks[record.partition()] =
                Math.max(priorWatermark, record.eventTimeMillis() - program.maxOutOfOrdernessMillis() - 1);
    }

    private KeyModel getKeyModel(String operator, String key) {
        return keys.computeIfAbsent(
                new OperatorKey(operator, key),
                unused -> new KeyModel(
                        new KeyInterpreter(program, operator, key),
                        offsets.length,
                        keyGroupWatermarks[getKeyGroup(key)]));
    }

    private int getKeyGroup(String key) {
        return KeyGroups.getKeyGroup(key.getBytes(UTF_8), keyGroupWatermarks.length);
    }

    private long getInputWatermark() {
        return Arrays.stream(partitionWatermarks).min().orElseThrow();
    }
}
