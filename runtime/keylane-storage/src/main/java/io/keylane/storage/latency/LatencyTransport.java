package io.keylane.storage.latency;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.message.LookupMessage.KeyResult;
import io.keylane.protocol.message.LookupMessage.KeyStatus;
import io.keylane.protocol.message.LookupMessage.LookupRequest;
import io.keylane.protocol.message.LookupMessage.LookupResponse;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.StorageMessage.OutboxResponse;
import io.keylane.protocol.message.StorageMessage.ReadResponse;
import io.keylane.protocol.message.StorageMessage.ScanResponse;
import io.keylane.protocol.message.StorageMessage.SectionResponse;
import io.keylane.protocol.message.StorageMessage.StageResponse;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.protocol.runtime.Transport;
import io.keylane.storage.latency.DelayedResponses.Recipient;
import io.keylane.storage.runtime.StorageSettings;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Delays the responses of a storage node. Each key read, lookup, page and stage response draws its own delay. A delay counts from
 * the recipient's latest request in that traffic class, so it overlaps the node's work, and it is rounded up to a tick. Only ticks
 * with a due response wake the main loop. Reads whose results would exceed the budget are refused.
 *
 * <p>Thread-safe.
 */
final class LatencyTransport implements Transport {
    /** The tick of all responses whose delay has passed. */
    private static final long OVERDUE_TICK = Long.MIN_VALUE;

    private record Requester(String nodeName, TrafficClass trafficClass) {}

    private final Transport delegate;
    private final EventLoop loop;
    private final RandomGenerator random;
    private final long tickNanos;
    private final StorageSettings.Reads limits;
    private final Map<Requester, Long> arrivalNanosByRequester = new HashMap<>();
    private final Long2ObjectMap<DelayedResponses> responsesByTick = new Long2ObjectOpenHashMap<>();
    private volatile LatencyProfile profile;
    private long delayedBytes;
    private long delayedLookupBytes;

    LatencyTransport(Environment environment, LatencyProfile profile, long tickNanos, StorageSettings.Reads limits) {
        this.delegate = environment.getTransport();
        this.loop = environment.getMainLoop();
        this.random = environment.createRandom();
        this.profile = profile;
        this.tickNanos = tickNanos;
        this.limits = limits;
    }

    void setProfile(LatencyProfile newProfile) {
        profile = newProfile;
    }

    @Override
    public void setHandler(MessageHandler handler) {
        delegate.setHandler(new ArrivalRecorder(handler));
    }

    @Override
    public void registerEndpoint(NodeEndpoint endpoint) {
        delegate.registerEndpoint(endpoint);
    }

    @Override
    public void sendMessage(String nodeName, Message message) {
        if (profile.isZero() || !tryDelayResponse(nodeName, message)) {
            delegate.sendMessage(nodeName, message);
        }
    }

    /** The backlog of requests includes the delayed responses to all nodes. */
    @Override
    public synchronized long getBacklogBytes(String nodeName, TrafficClass trafficClass) {
        return delegate.getBacklogBytes(nodeName, trafficClass)
                + (trafficClass == TrafficClass.REQUEST ? delayedBytes : 0);
    }

    @Override
    public boolean isConnected(String nodeName, TrafficClass trafficClass) {
        return delegate.isConnected(nodeName, trafficClass);
    }

    @Override
    public boolean isLoopbackOnly() {
        return delegate.isLoopbackOnly();
    }

    private synchronized boolean tryDelayResponse(String nodeName, Message message) {
        long nowNanos = loop.getNanos();
        long arrivalNanos =
                arrivalNanosByRequester.getOrDefault(new Requester(nodeName, message.getTrafficClass()), nowNanos);
        LongSupplier dueTicks = () -> {
            long dueNanos = arrivalNanos + profile.drawDelayNanos(random);
            return dueNanos - nowNanos <= 0 ? OVERDUE_TICK : Math.floorDiv(dueNanos + tickNanos - 1, tickNanos);
        };
        if (message instanceof ReadResponse reads && reads.status() == Status.OK) {
            delayReads(nodeName, reads, dueTicks);
        } else if (message instanceof StageResponse) {
            delayMessage(nodeName, message, 0, dueTicks.getAsLong());
        } else if (message instanceof LookupResponse lookups) {
            delayLookups(nodeName, lookups, dueTicks);
        } else if (message instanceof ScanResponse page && page.status() == Status.OK) {
            Message refusal = new ScanResponse(page.client(), page.requestId(), Status.UNAVAILABLE, new byte[0], false);
            delayPage(nodeName, page, page.entries().length, refusal, dueTicks);
        } else if (message instanceof OutboxResponse page && page.status() == Status.OK) {
            long pageBytes = page.outboxes().stream()
                    .mapToLong(outbox -> outbox.bytes().length)
                    .sum();
            Message refusal = new OutboxResponse(page.client(), page.requestId(), Status.UNAVAILABLE, 0, List.of());
            delayPage(nodeName, page, pageBytes, refusal, dueTicks);
        } else if (message instanceof SectionResponse page && page.status() == Status.OK) {
            long pageBytes = page.sections().stream()
                    .mapToLong(section -> section.bytes().length)
                    .sum();
            Message refusal = new SectionResponse(page.client(), page.requestId(), Status.UNAVAILABLE);
            delayPage(nodeName, page, pageBytes, refusal, dueTicks);
        } else {
            return false;
        }
        sendDueResponses(OVERDUE_TICK);
        return true;
    }

    private void delayReads(String nodeName, ReadResponse response, LongSupplier dueTicks) {
        Recipient recipient = new Recipient(nodeName, response.client(), response.load());
        ByteWriter refusedIds = new ByteWriter(0);
        EntryCursor cursor = new EntryCursor();
        for (ByteReader reader = new ByteReader(response.results()); reader.getRemainingBytes() > 0; ) {
            int start = reader.getPosition();
            long readId = reader.readVarLong();
            cursor.readCell(reader);
            if (isReadBudgetExceeded()) {
                refusedIds.writeVarLong(readId);
            } else {
                int length = reader.getPosition() - start;
                getResponses(dueTicks.getAsLong()).addReadResult(recipient, response.results(), start, length);
                delayedBytes += length;
            }
        }
        if (refusedIds.getSize() > 0) {
            delegate.sendMessage(
                    nodeName, new ReadResponse(response.client(), Status.UNAVAILABLE, refusedIds.toByteArray()));
        }
    }

    private void delayLookups(String nodeName, LookupResponse response, LongSupplier dueTicks) {
        Map<Long, List<KeyResult>> resultsByTick = new TreeMap<>();
        for (KeyResult result : response.results()) {
            long dueTick = result.status() == KeyStatus.OK ? dueTicks.getAsLong() : OVERDUE_TICK;
            resultsByTick.computeIfAbsent(dueTick, tick -> new ArrayList<>()).add(result);
        }
        resultsByTick.forEach((dueTick, results) -> {
            long resultBytes = results.stream().mapToLong(KeyResult::countBytes).sum();
            delayMessage(nodeName, new LookupResponse(results), resultBytes, dueTick);
            getResponses(dueTick).lookupBytes += resultBytes;
            delayedLookupBytes += resultBytes;
        });
    }

    /** Lookups have their own limit, and must not displace the job's reads. */
    private boolean isReadBudgetExceeded() {
        return delayedBytes - delayedLookupBytes > limits.queuedBytes();
    }

    private void delayPage(String nodeName, Message page, long pageBytes, Message refusal, LongSupplier dueTicks) {
        if (isReadBudgetExceeded()) {
            delegate.sendMessage(nodeName, refusal);
        } else {
            delayMessage(nodeName, page, pageBytes, dueTicks.getAsLong());
        }
    }

    private void delayMessage(String nodeName, Message message, long messageBytes, long dueTick) {
        getResponses(dueTick).addMessage(nodeName, message, messageBytes);
        delayedBytes += messageBytes;
    }

    private DelayedResponses getResponses(long dueTick) {
        DelayedResponses responses = responsesByTick.get(dueTick);
        if (responses == null) {
            responses = new DelayedResponses(limits.responseBytes());
            responsesByTick.put(dueTick, responses);
            if (dueTick != OVERDUE_TICK) {
                loop.schedule(Math.max(0, dueTick * tickNanos - loop.getNanos()), () -> sendDueResponses(dueTick));
            }
        }
        return responses;
    }

    private synchronized void sendDueResponses(long dueTick) {
        DelayedResponses responses = responsesByTick.remove(dueTick);
        if (responses != null) {
            delayedBytes -= responses.sendResponses(delegate);
            delayedLookupBytes -= responses.lookupBytes;
        }
    }

    private synchronized void recordArrival(Requester requester) {
        arrivalNanosByRequester.put(requester, loop.getNanos());
    }

    private synchronized void removeArrivals(String nodeName) {
        arrivalNanosByRequester.keySet().removeIf(requester -> requester.nodeName.equals(nodeName));
    }

    private final class ArrivalRecorder implements MessageHandler {
        private final MessageHandler handler;

        ArrivalRecorder(MessageHandler handler) {
            this.handler = handler;
        }

        @Override
        public void handleMessage(String senderName, Message message) {
            if (message instanceof StorageMessage || message instanceof LookupRequest) {
                recordArrival(new Requester(senderName, message.getTrafficClass()));
            }
            handler.handleMessage(senderName, message);
        }

        @Override
        public void handleMalformedMessage(String nodeName, TrafficClass trafficClass) {
            handler.handleMalformedMessage(nodeName, trafficClass);
        }

        @Override
        public void handleDisconnect(String nodeName) {
            removeArrivals(nodeName);
            handler.handleDisconnect(nodeName);
        }

        @Override
        public void handleSessionReset(String nodeName, TrafficClass trafficClass) {
            handler.handleSessionReset(nodeName, trafficClass);
        }
    }
}
