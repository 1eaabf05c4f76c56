package io.keylane.engine.model;

import static io.keylane.engine.model.PromiseViolation.Promise.P2;
import static io.keylane.engine.model.PromiseViolation.Promise.P4;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.function.Timer;
import io.keylane.protocol.DeferredWatermark;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.format.KeyGroups;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Checks the completed checkpoints of a {@link ProgramJob} in order, and computes the state that each must hold. */
public final class JobModel {
    /**
     * The entries of one shard at one checkpoint, without those that are expired, and without those of windows.
     *
     * @param keyWatermarks the watermark of each key by operator and key, which is at least {@code watermark}
     * @param offsets those of the checkpoint, by partition
     * @param pendingRecords those before {@code offsets} that {@code entries} lack, except for those of windows
     */
    public record ShardState(
            long watermark,
            Map<List<String>, Long> keyWatermarks,
            Set<StoredEntry> entries,
            List<Long> offsets,
            List<KeyedOffset> pendingRecords) {
        /** Checks the entries that {@code holder} stores. It may or may not have reclaimed the expired ones. */
        public void checkEntries(List<StoredEntry> storedEntries, String holder) {
            Set<StoredEntry> unexpected = StoredEntry.renumberLists(storedEntries.stream()
                    .filter(entry -> !entry.operator().equals(WindowProgram.OPERATOR))
                    .filter(entry -> !entry.isExpired(
                            keyWatermarks.getOrDefault(List.of(entry.operator(), entry.key()), watermark))));
            if (!unexpected.equals(entries)) {
                Set<StoredEntry> missing = new HashSet<>(entries);
                missing.removeAll(unexpected);
                unexpected.removeAll(entries);
                throw new PromiseViolation(P2, "%s has%n  unexpected=%s%n  missing=%s", holder, unexpected, missing);
            }
        }
    }

    /** An input record on its way to one key. */
    public record KeyedOffset(String key, int partition, long offset) {}

    private record OperatorKey(String operator, String key) {}

    private final Program program;
    private final InputLog<InputRecord> input;
    private final long[] offsets;
    private final long[] partitionWatermarks;
    private final Map<StoredEntry, StoredEntry> internedEntries = new HashMap<>();

    /** The highest watermark that may have passed each partition while that was idle. */
    private final long[] idleWatermarks;

    private final InputGenerator generator;
    private final Map<OperatorKey, KeyModel> keys = new LinkedHashMap<>();
    private final Map<String, WindowModel> windowsByKey = new TreeMap<>();
    private long[] keyGroupWatermarks;

    /** No stored entry expires beyond it. */
    private long highestSourceWatermark = Long.MIN_VALUE;

    public JobModel(Program program, InputGenerator generator, List<SourcePosition> startPositions, int keyGroupCount) {
        this.program = program;
        this.generator = generator;
        this.input = generator.getLog();
        this.offsets = new long[input.getPartitionCount()];
        this.partitionWatermarks = new long[offsets.length];
        this.keyGroupWatermarks = new long[keyGroupCount];
        startPositions.forEach(position -> offsets[position.partition()] = position.offset());
        Arrays.fill(partitionWatermarks, Long.MIN_VALUE);
        idleWatermarks = partitionWatermarks.clone();
        Arrays.fill(keyGroupWatermarks, Long.MIN_VALUE);
    }

    /**
     * Checks the next completed checkpoint, and returns the expected state of each shard.
     *
     * @param outputs all since the previous completed checkpoint, in order for each key
     */
    public List<ShardState> checkCheckpoint(
            List<SourcePosition> positions,
            long[] newKeyGroupWatermarks,
            EventTimeState eventTime,
            List<Observation> outputs,
            boolean isAligned) {
        if (positions.stream().map(SourcePosition::partition).distinct().count() != offsets.length) {
            throw new PromiseViolation(P2, "positions=%s must have partitionCount=%d", positions, offsets.length);
        }
        positions.forEach(this::raiseHighestSourceWatermark);
        positions.forEach(position -> readInput(position, isAligned));
        long inputWatermark = computeMaxInputWatermark();
        checkOutputs(outputs, inputWatermark);
        List<ShardState> shards = new ArrayList<>();
        List<Long> offsetList = Arrays.stream(offsets).boxed().toList();
        for (int keyGroup = 0; keyGroup < keyGroupWatermarks.length; keyGroup++) {
            long watermark = newKeyGroupWatermarks[keyGroup];
            if (watermark < keyGroupWatermarks[keyGroup] || watermark > delayWatermark(inputWatermark)) {
                throw new PromiseViolation(
                        P4,
                        "keyGroup=%d has watermark=%d, expected at least %d and at most %d",
                        keyGroup,
                        watermark,
                        keyGroupWatermarks[keyGroup],
                        delayWatermark(inputWatermark));
            }
            shards.add(new ShardState(
                    Math.min(watermark, highestSourceWatermark),
                    new HashMap<>(),
                    new HashSet<>(),
                    offsetList,
                    new ArrayList<>()));
        }
        keyGroupWatermarks = newKeyGroupWatermarks.clone();
        keys.forEach((operatorKey, model) -> {
            int keyGroup = getKeyGroup(operatorKey.key());
            ShardState shard = shards.get(keyGroup);
            model.checkCut(getOperatorWatermark(eventTime, operatorKey.operator(), keyGroup), isAligned);
            long expiryWatermark = Math.min(model.getWatermark(), highestSourceWatermark);
            shard.keyWatermarks().put(List.of(operatorKey.operator(), operatorKey.key()), expiryWatermark);
            model.streamPendingRecords().forEach(record -> shard.pendingRecords()
                    .add(new KeyedOffset(operatorKey.key(), record.partition(), record.offset())));
            shard.entries()
                    .addAll(StoredEntry.renumberLists(
                            model.streamEntries().filter(entry -> !entry.isExpired(expiryWatermark))));
        });
        windowsByKey.forEach((key, model) ->
                model.checkCut(getOperatorWatermark(eventTime, WindowProgram.OPERATOR, getKeyGroup(key)), isAligned));
        return shards.stream().map(this::compactState).toList();
    }

    /**
     * Requires that the last checkpoint's state lacks exactly {@code loggedRecords} of the input before its offsets. A window's record has no
     * output of its own, so the model cannot tell whether it is applied.
     */
    public void checkUnappliedRecords(List<KeyedOffset> loggedRecords) {
        Map<KeyedOffset, Integer> surplusCounts = new HashMap<>();
        loggedRecords.forEach(logged -> surplusCounts.merge(logged, 1, Integer::sum));
        keys.forEach((operatorKey, model) -> model.streamPendingRecords()
                .forEach(record -> surplusCounts.merge(
                        new KeyedOffset(operatorKey.key(), record.partition(), record.offset()), -1, Integer::sum)));
        surplusCounts.forEach((record, surplusCount) -> {
            if (surplusCount < 0) {
                throw new PromiseViolation(P2, "The offsets cover %s, which is neither applied nor logged", record);
            } else if (surplusCount > (isWindowRecord(record) ? 1 : 0)) {
                throw new PromiseViolation(P2, "%s is logged, but is applied or beyond the offsets", record);
            }
        });
    }

    /** Requires that the source record of {@code logged} goes to {@code effectCount} operators. */
    public void checkEffectCount(KeyedOffset logged, long effectCount) {
        InputRecord record = input.findRecord(logged.partition(), logged.offset())
                .orElseThrow(() -> new PromiseViolation(P2, "%s is logged, but is not in the input", logged));
        long expectedCount = program.operators().stream()
                        .filter(operator -> program.selectKey(operator, record).isPresent())
                        .count()
                + (program.features().window() == null ? 0 : 1);
        if (effectCount != expectedCount) {
            throw new PromiseViolation(
                    P2, "%s is logged with effectCount=%d, expected %d", logged, effectCount, expectedCount);
        }
    }

    /** Requires that {@code state} has the effects of exactly the key's records before {@code appliedOffsets}, which are by partition. */
    public void checkAppliedOffsets(ShardState state, String key, Map<Integer, Long> appliedOffsets) {
        List<KeyedOffset> expected = new ArrayList<>();
        appliedOffsets.forEach((partition, appliedOffset) -> {
            for (long offset = appliedOffset; offset < state.offsets().get(partition); offset++) {
                input.findRecord(partition, offset).ifPresent(record -> program.operators().stream()
                        .flatMap(operator -> program.selectKey(operator, record).stream())
                        .filter(key::equals)
                        .forEach(unused -> expected.add(new KeyedOffset(key, partition, record.offset()))));
            }
        });
        Comparator<KeyedOffset> order =
                Comparator.comparingInt(KeyedOffset::partition).thenComparingLong(KeyedOffset::offset);
        List<KeyedOffset> pending = state.pendingRecords().stream()
                .filter(record -> record.key().equals(key))
                .sorted(order)
                .toList();
        if (!pending.equals(expected.stream().sorted(order).toList())) {
            throw new PromiseViolation(
                    P2, "A state with appliedOffsets=%s lacks %s, expected %s", appliedOffsets, pending, expected);
        }
    }

    private boolean isWindowRecord(KeyedOffset logged) {
        return program.features().window() != null
                && logged.offset() < offsets[logged.partition()]
                && input.findRecord(logged.partition(), logged.offset())
                        .filter(record -> WindowProgram.selectKey(record).equals(logged.key()))
                        .isPresent();
    }

    /** A run keeps the states of thousands of checkpoints, which have mostly equal entries. */
    private ShardState compactState(ShardState state) {
        return new ShardState(
                state.watermark(),
                Map.copyOf(state.keyWatermarks()),
                state.entries().stream()
                        .map(entry -> internedEntries.computeIfAbsent(entry, unused -> entry))
                        .collect(Collectors.toUnmodifiableSet()),
                state.offsets(),
                List.copyOf(state.pendingRecords()));
    }

    /** Removes a key's state and timers from the next checkpoint on. */
    public void eraseKey(String operator, String key) {
        getKeyModel(operator, key).eraseState();
    }

    /** Returns whether the last checkpoint covers all input, and all timers that the input makes due. */
    public boolean isCaughtUp() {
        long inputWatermark = getInputWatermark();
        return IntStream.range(0, offsets.length)
                        .allMatch(partition -> offsets[partition] == input.getEndOffset(partition))
                && Arrays.stream(keyGroupWatermarks).allMatch(watermark -> watermark == delayWatermark(inputWatermark))
                && keys.values().stream().noneMatch(model -> model.hasProcessingTimers() || model.hasPendingRecords());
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

    private void checkOutputs(List<Observation> outputs, long inputWatermark) {
        List<Observation> forwardedOutputs = new ArrayList<>();
        List<Observation> chainedOutputs = new ArrayList<>();
        for (Observation output : outputs) {
            if (output.operator().equals(WindowProgram.OPERATOR)) {
                getWindowModel(output.key()).checkOutput(output, inputWatermark);
            } else if (output.operator().equals(Program.CHAINED_OPERATOR)) {
                chainedOutputs.add(output);
            } else {
                getKeyModel(output.operator(), output.key())
                        .checkOutput(output, inputWatermark, highestSourceWatermark);
                if (program.features().hasChainedOperator()
                        && output.operator().equals(Program.FIRST_OPERATOR)
                        && output.isForwarded()) {
                    forwardedOutputs.add(output);
                }
            }
        }
        // The sort is stable, so the outputs of one record, and those of one key's timers, keep their order.
        forwardedOutputs.sort(Comparator.comparingLong(
                output -> output.cause() instanceof InputRecord record ? record.offset() : -1));
        for (Observation output : forwardedOutputs) {
            InputRecord record = Program.deriveRecord(output);
            getKeyModel(Program.CHAINED_OPERATOR, Program.formatKey(record.keyIndex()))
                    .addRecord(record, output.watermark());
        }
        chainedOutputs.forEach(output -> getKeyModel(output.operator(), output.key())
                .checkOutput(output, inputWatermark, highestSourceWatermark));
    }

    private void raiseHighestSourceWatermark(SourcePosition position) {
        for (long offset = offsets[position.partition()]; offset < position.offset(); offset++) {
            input.findRecord(position.partition(), offset)
                    .ifPresent(record ->
                            highestSourceWatermark = Math.max(highestSourceWatermark, computeWatermark(record)));
        }
    }

    /** The watermark may pass a partition only at an offset at which that has had no record for the idle timeout. */
    private void raiseIdleWatermark(int partition) {
        if (hasIdleTimeout()
                && generator.computeSilenceNanos(partition, offsets[partition])
                        >= TimeUnit.MILLISECONDS.toNanos(program.features().idleTimeoutMillis())) {
            idleWatermarks[partition] = highestSourceWatermark;
        }
    }

    private void readInput(SourcePosition position, boolean isAligned) {
        int partition = position.partition();
        if (position.offset() < offsets[partition]) {
            throw new PromiseViolation(P2, "%s is before the previous offset=%d", position, offsets[partition]);
        }
        for (; offsets[partition] < position.offset(); offsets[partition]++) {
            raiseIdleWatermark(partition);
            input.findRecord(partition, offsets[partition]).ifPresent(this::addRecord);
        }
        raiseIdleWatermark(partition);
        if (position.hasEnded() && input.hasEnded(partition) && offsets[partition] == input.getEndOffset(partition)) {
            partitionWatermarks[partition] = Timer.END_OF_INPUT_MILLIS;
        }
        for (DeferredWatermark deferred : position.deferredWatermarks()) {
            if (isAligned
                    || deferred.offset() >= position.offset()
                    || input.findRecord(partition, deferred.offset())
                            .filter(record -> computeWatermark(record) == deferred.watermark())
                            .isEmpty()) {
                throw new PromiseViolation(P4, "%s defers a watermark that no logged record has", position);
            }
        }
        if (position.applyDeferredWatermarks(List.of()).watermark() != partitionWatermarks[partition]) {
            throw new PromiseViolation(P4, "%s must have watermark=%d", position, partitionWatermarks[partition]);
        }
    }

    private void addRecord(InputRecord record) {
        long priorWatermark = partitionWatermarks[record.partition()];
        long maxWatermark = Math.max(priorWatermark, idleWatermarks[record.partition()]);
        if (program.features().window() != null) {
            getWindowModel(WindowProgram.selectKey(record)).addRecord(record, maxWatermark);
        }
        for (String operator : program.operators()) {
            program.selectKey(operator, record)
                    .ifPresent(key -> getKeyModel(operator, key).addRecord(record, maxWatermark));
        }
        partitionWatermarks[record.partition()] = Math.max(priorWatermark, computeWatermark(record));
    }

    private long computeWatermark(InputRecord record) {
        return record.eventTimeMillis() - program.maxOutOfOrdernessMillis() - 1;
    }

    private long getOperatorWatermark(EventTimeState eventTime, String operator, int keyGroup) {
        return Math.max(
                keyGroupWatermarks[keyGroup],
                eventTime.getWatermark(operator, EventTimeState.Kind.EFFECTIVE, keyGroup));
    }

    /** Returns the watermark of the last operators if the first ones are at {@code watermark}. */
    private long delayWatermark(long watermark) {
        WindowProgram window = program.features().window();
        return window == null || watermark == Long.MIN_VALUE || watermark == Timer.END_OF_INPUT_MILLIS
                ? watermark
                : watermark - window.computeOutputDelayMillis();
    }

    /** Returns the highest watermark that the input of the last checkpoint permits. */
    private long computeMaxInputWatermark() {
        return IntStream.range(0, offsets.length)
                .mapToLong(partition -> Math.max(partitionWatermarks[partition], idleWatermarks[partition]))
                .min()
                .orElseThrow();
    }

    private KeyModel getKeyModel(String operator, String key) {
        return keys.computeIfAbsent(
                new OperatorKey(operator, key),
                unused ->
                        new KeyModel(new KeyInterpreter(program, operator, key), keyGroupWatermarks[getKeyGroup(key)]));
    }

    private int getKeyGroup(String key) {
        return KeyGroups.getKeyGroup(key.getBytes(UTF_8), keyGroupWatermarks.length);
    }

    /** Returns the watermark that the job must reach if no further record arrives. */
    private long getInputWatermark() {
        LongStream watermarks = Arrays.stream(partitionWatermarks);
        return (hasIdleTimeout() ? watermarks.max() : watermarks.min()).orElseThrow();
    }

    private boolean hasIdleTimeout() {
        return program.features().idleTimeoutMillis() > 0;
    }

    private WindowModel getWindowModel(String key) {
        return windowsByKey.computeIfAbsent(
                key, unused -> new WindowModel(program.features().window()));
    }
}
