package io.keylane.storage.section;

import io.keylane.protocol.format.LaneSections;
import io.keylane.protocol.message.StorageMessage.Outbox;
import io.keylane.protocol.message.StorageMessage.Section;
import io.keylane.storage.log.LogReader;
import io.keylane.storage.replica.ShardHistory.OutboxLocation;
import io.keylane.storage.replica.ShardReplica;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The consecutive sections of one sender for one receiver, from the receiver's position up to a size limit.
 *
 * <p>Thread ownership: the main loop, except for {@link #readSections} of a page that is not cached.
 */
final class SectionPage {
    /** One request reads at most this much of the log per sender, apart from its last epoch. */
    private static final long MAX_LOG_BYTES = 16 << 20;

    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record Part(OutboxLocation location, byte @Nullable [] cachedBytes) {}

    private final ShardReplica shard;
    private final long committedEpoch;
    private final Map<Long, List<Part>> partsByEpoch = new TreeMap<>();
    private final List<Section> sections = new ArrayList<>();
    private long throughEpoch;
    private long logBytes;
    private boolean isSectionMissing;
    private long corruptEpoch;

    /** Selects the committed epochs after {@code afterEpoch}. */
    SectionPage(ShardReplica shard, long afterEpoch, OutboxCache cache) {
        this.shard = shard;
        committedEpoch = shard.getLaneCommitted().epoch();
        throughEpoch = afterEpoch;
        for (OutboxLocation location : shard.getHistory().findOutboxes(afterEpoch, committedEpoch)) {
            if (logBytes >= MAX_LOG_BYTES && !partsByEpoch.containsKey(location.epoch())) {
                break;
            }
            byte[] cachedBytes = cache.findOutbox(shard.getIndex(), location.entry());
            logBytes += cachedBytes == null ? Math.max(1, location.entry().getLength()) : 0;
            partsByEpoch
                    .computeIfAbsent(location.epoch(), epoch -> new ArrayList<>(1))
                    .add(new Part(location, cachedBytes));
        }
    }

    boolean isCached() {
        return logBytes == 0;
    }

    /** Reads at least one section, if there is a committed one. It blocks unless {@link #isCached}. */
    void readSections(LogReader reader, int receiverIndex, long maxBytes) {
        for (long byteCount = 0; hasMoreSections() && byteCount < maxBytes; throughEpoch++) {
            List<Part> parts = partsByEpoch.get(throughEpoch + 1);
            byte[] bytes = parts == null ? null : findSection(reader, parts, receiverIndex);
            if (bytes == null) {
                // The page may have been cut before this epoch.
                isSectionMissing = sections.isEmpty();
                return;
            }
            sections.add(new Section(shard.getIndex(), throughEpoch + 1, bytes));
            byteCount += bytes.length;
        }
    }

    List<Section> getSections() {
        return sections;
    }

    boolean hasMoreSections() {
        return throughEpoch < committedEpoch;
    }

    /** Returns whether the first requested epoch is committed, but this replica has no section of it. */
    boolean isSectionMissing() {
        return isSectionMissing;
    }

    /** Makes the shard forget a corrupt outbox, so that it is repaired unless it is released. */
    void discardCorruptOutbox() {
        if (corruptEpoch > 0) {
            shard.getHistory().discardThrough(corruptEpoch);
        }
    }

    @SuppressWarnings("JdkObsolete") // SequenceInputStream takes no iterator.
    private byte @Nullable [] findSection(LogReader reader, List<Part> parts, int receiverIndex) {
        Iterator<Part> iterator = parts.iterator();
        // A large outbox is never whole in memory.
        var streams = new Enumeration<InputStream>() {
            @Override
            public boolean hasMoreElements() {
                return corruptEpoch == 0 && iterator.hasNext();
            }

            @Override
            public InputStream nextElement() {
                return new ByteArrayInputStream(readPart(reader, iterator.next()));
            }
        };
        try {
            return LaneSections.readSection(new SequenceInputStream(streams), receiverIndex);
        } catch (IOException exception) {
            return null;
        }
    }

    private byte[] readPart(LogReader reader, Part part) {
        if (part.cachedBytes != null) {
            return part.cachedBytes;
        }
        OutboxLocation location = part.location;
        Outbox outbox = reader.readOutbox(location.entry(), shard.getIndex(), location.epoch(), location.partIndex());
        if (outbox == null) {
            corruptEpoch = location.epoch();
            return new byte[0];
        }
        return outbox.bytes();
    }
}
