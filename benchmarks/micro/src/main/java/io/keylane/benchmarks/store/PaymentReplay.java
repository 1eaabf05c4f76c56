package io.keylane.benchmarks.store;

import fraudchecker.model.Payment;
import fraudchecker.model.PaymentType;
import fraudchecker.workload.EventGenerator;
import fraudchecker.workload.Identifiers;
import fraudchecker.workload.Workload;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.store.ReadBatch;
import io.keylane.store.ShardPosition;
import io.keylane.store.StateStore;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/**
 * Turns the checker's events into the reads and writes that the fraud job sends to one of three storage nodes, when the
 * workers cache only hot keys, windows and the current checkpoint's writes. It verifies each value that it reads.
 */
final class PaymentReplay {
    static final int EVENTS_PER_CHECKPOINT = 5000;

    private static final int REPLICA_COUNT = 3;

    /** The second replica gets one lookup in this many, as a hedge. */
    private static final int HEDGE_INTERVAL = 30;

    private enum FraudState {
        PROFILE(0, 64),
        HOLD(1, 8),
        TRANSACTION(2, 9),
        SEEN_CARD(4, 6);

        final int id;
        final int valueBytes;

        FraudState(int id, int valueBytes) {
            this.id = id;
            this.valueBytes = valueBytes;
        }
    }

    private enum Access {
        READ,
        READ_PRESENT,
        PUT,
        PUT_IF_ABSENT,
        DELETE
    }

    private record Operation(Access access, int shard, byte[] key, byte[] value, long expiry, boolean isRead) {}

    private final Workload workload;
    private final EventGenerator generator;
    private final StateStore store;
    private final ByteWriter[] segments;
    private final int batchSize;
    private final ByteWriter cells = new ByteWriter();
    private long lookupCpuNanos;
    private long applyCpuNanos;

    PaymentReplay(Workload workload, StateStore store, int shardCount, int batchSize) {
        this.workload = workload;
        this.store = store;
        this.batchSize = batchSize;
        generator = new EventGenerator(workload);
        segments = new ByteWriter[shardCount];
        Arrays.setAll(segments, shard -> new ByteWriter());
    }

    long getLookupCpuNanos() {
        return lookupCpuNanos;
    }

    long getApplyCpuNanos() {
        return applyCpuNanos;
    }

    /** Generates the events of {@code epoch}, from 1 on. Any thread may call this. The result replays them. */
    Runnable prepareCheckpoint(long epoch) {
        List<Operation> operations = new ArrayList<>();
        long firstIndex = (epoch - 1) * EVENTS_PER_CHECKPOINT;
        for (long index = firstIndex; index < firstIndex + EVENTS_PER_CHECKPOINT; index++) {
            addOperations(index, operations);
        }
        ShardPosition position = new ShardPosition(new CheckpointId(1, epoch), generator.getNominalTime(firstIndex));
        return () -> replayOperations(operations, position);
    }

    private void addOperations(long index, List<Operation> operations) {
        Payment payment = generator.generatePayment(index);
        String card = payment.cardId();
        long expiry = payment.eventTime() + workload.job().retentionMs();
        if (!Identifiers.isHotKey(card)) {
            Access read =
                    index < workload.getPreloadEventCount() + EVENTS_PER_CHECKPOINT ? Access.READ : Access.READ_PRESENT;
            operations.add(createOperation(index, read, FraudState.PROFILE, card, "", 0));
            operations.add(createOperation(index, Access.PUT, FraudState.PROFILE, card, "", State.NO_EXPIRY));
            addSeenCard(index, payment, expiry, operations);
        }
        if (payment.type() == PaymentType.AUTHORIZATION) {
            long holdExpiry = payment.eventTime() + workload.job().holdTimeoutMs();
            operations.add(createOperation(index, Access.PUT, FraudState.HOLD, card, payment.eventId(), holdExpiry));
        } else if (payment.type() != PaymentType.REFUND) {
            operations.add(createOperation(index, Access.PUT, FraudState.TRANSACTION, card, payment.eventId(), expiry));
        }
        String reference = payment.referenceId();
        if (reference != null && reference.startsWith(Identifiers.EVENT_ID_PREFIX)) {
            boolean isRefund = payment.type() == PaymentType.REFUND;
            FraudState state = isRefund ? FraudState.TRANSACTION : FraudState.HOLD;
            long target = Long.parseLong(reference.substring(Identifiers.EVENT_ID_PREFIX.length()));
            if (index - target > EVENTS_PER_CHECKPOINT) {
                operations.add(createOperation(index, Access.READ, state, card, reference, 0));
            }
            long targetExpiry =
                    generator.getNominalTime(target) + workload.job().retentionMs();
            operations.add(createOperation(
                    index, isRefund ? Access.PUT : Access.DELETE, state, card, reference, targetExpiry));
        }
    }

    private void addSeenCard(long index, Payment payment, long expiry, List<Operation> operations) {
        String merchant = payment.merchantId();
        boolean isFirstReplica = getShard(merchant) % REPLICA_COUNT == 0;
        Access access = isFirstReplica ? Access.PUT_IF_ABSENT : Access.READ;
        operations.add(createOperation(index, access, FraudState.SEEN_CARD, merchant, payment.cardId(), expiry));
        // Another replica gets the lookup, so this one stores new keys at about the rate at which it finds none.
        if (!isFirstReplica && index % 10 < 7 && !Identifiers.isHotKey(merchant)) {
            operations.add(createOperation(
                    index, Access.PUT, FraudState.SEEN_CARD, merchant, Identifiers.formatCardId((int) index), expiry));
        }
    }

    private int getShard(String key) {
        return Math.floorMod(HashCommon.murmurHash3(key.hashCode()), segments.length);
    }

    private Operation createOperation(
            long index, Access access, FraudState state, String key, String mapKey, long expiry) {
        ByteWriter writer = new ByteWriter(48);
        StorageKeys.writeStatePrefix(writer, state.id, key.getBytes(StandardCharsets.UTF_8));
        writer.writeBytes(mapKey.getBytes(StandardCharsets.UTF_8));
        byte[] keyBytes = writer.toByteArray();
        int shard = getShard(key);
        boolean isServed = shard % REPLICA_COUNT == 0 || (shard % REPLICA_COUNT == 1 && index % HEDGE_INTERVAL == 0);
        byte[] value = FraudEntries.createValue(state.valueBytes, Arrays.hashCode(keyBytes));
        return new Operation(
                access, shard, keyBytes, value, expiry, isServed && access != Access.PUT && access != Access.DELETE);
    }

    private void replayOperations(List<Operation> operations, ShardPosition position) {
        List<Operation> reads = operations.stream().filter(Operation::isRead).toList();
        for (int start = 0; start < reads.size(); start += batchSize) {
            executeReads(reads.subList(start, Math.min(reads.size(), start + batchSize)), position.watermark());
        }

        operations.stream().filter(operation -> !operation.isRead()).forEach(this::addWrite);
        long startNanos = OperationCost.getThreadCpuNanos();
        for (int shard = 0; shard < segments.length; shard++) {
            store.applySegment(shard, position, segments[shard].toByteArray());
            segments[shard].truncate(0);
        }
        applyCpuNanos += OperationCost.getThreadCpuNanos() - startNanos;
    }

    private void executeReads(List<Operation> reads, long watermark) {
        ByteWriter keys = new ByteWriter();
        long[] shards = new long[reads.size()];
        int[] offsets = new int[reads.size()];
        int[] lengths = new int[reads.size()];
        for (int index = 0; index < reads.size(); index++) {
            shards[index] = reads.get(index).shard();
            offsets[index] = keys.getSize();
            lengths[index] = reads.get(index).key().length;
            keys.writeBytes(reads.get(index).key());
        }
        ReadBatch batch = new ReadBatch(reads.size(), shards, keys.getArray(), offsets, lengths);
        cells.truncate(0);
        long startNanos = OperationCost.getThreadCpuNanos();
        store.readCells(batch, cells);
        lookupCpuNanos += OperationCost.getThreadCpuNanos() - startNanos;

        ByteReader reader = new ByteReader(cells.getArray(), 0, cells.getSize());
        EntryCursor cell = new EntryCursor();
        for (Operation read : reads) {
            cell.readCell(reader);
            verifyCell(read, cell);
            if (!cell.isLive(watermark)) {
                addWrite(read);
            }
        }
    }

    private void verifyCell(Operation read, EntryCursor cell) {
        int offset = cell.getValueOffset();
        boolean isCorrect = cell.isPresent()
                ? Arrays.equals(
                        cells.getArray(), offset, offset + cell.getValueLength(), read.value(), 0, read.value().length)
                : read.access() != Access.READ_PRESENT;
        if (!isCorrect) {
            throw new IllegalStateException(
                    "Wrong result for key=" + HexFormat.of().formatHex(read.key()));
        }
    }

    private void addWrite(Operation operation) {
        if (operation.access() == Access.READ || operation.access() == Access.READ_PRESENT) {
            return;
        }
        ByteWriter segment = segments[operation.shard()];
        Entries.writeKey(segment, operation.key(), 0, operation.key().length);
        if (operation.access() == Access.DELETE) {
            Entries.writeAbsentCell(segment);
        } else {
            Entries.writeCell(segment, operation.value(), 0, operation.value().length, operation.expiry());
        }
    }
}
