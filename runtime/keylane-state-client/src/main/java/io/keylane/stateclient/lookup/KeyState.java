package io.keylane.stateclient.lookup;

import io.keylane.api.serialization.ByteReader;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.HistoryPosition;
import io.keylane.protocol.LoggedInput.AppliedOffset;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.protocol.message.LookupMessage.EntryPage;
import io.keylane.protocol.message.LookupMessage.KeyResult;
import io.keylane.protocol.message.LookupMessage.OmittedValue;
import io.keylane.protocol.message.LookupMessage.StateSelection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The selected states of one key at one completed checkpoint. {@code view} describes it, or an earlier one of its attempt if no entry expires. Omits expired entries.
 *
 * @param appliedOffsets replace the offsets of an elastic checkpoint in the partitions whose last records it has only logged for the key's worker
 */
public record KeyState(
        JobView view, int shard, StateSelection selection, KeyResult result, List<AppliedOffset> appliedOffsets) {
    /** {@code mapKey} is the position of a list's element. */
    public record Element(byte[] mapKey, byte[] value) {}

    /** {@code nextPageStart} is null on the last page. An earlier page is short or empty if it covers expired entries. */
    public record ElementPage(List<Element> elements, byte @Nullable [] nextPageStart) {}

    /** Returns the shard's own commit. */
    public CheckpointId getCheckpoint() {
        return result.checkpoint();
    }

    /** Returns the identifier of a checkpoint at which the shard has this state. */
    public HistoryPosition getPosition() {
        return result.checkpoint().equals(view.getCommit(shard))
                ? view.getPosition()
                : new HistoryPosition(result.checkpoint(), 0);
    }

    /** Returns the checkpoint whose whole input the state reflects. */
    public LaneCheckpoint getLaneCheckpoint() {
        return appliedOffsets.isEmpty()
                ? new LaneCheckpoint(getPosition())
                : new LaneCheckpoint(getPosition(), view.getLane(shard));
    }

    /** Returns the value of the state at {@code index} of the selection's value states. */
    public byte @Nullable [] findValue(int index) {
        ByteReader cells = new ByteReader(result.cells());
        EntryCursor cursor = new EntryCursor();
        for (int count = 0; count <= index; count++) {
            cursor.readCell(cells);
        }
        return isLive(cursor, selection.valueStateIds()[index])
                ? Arrays.copyOfRange(result.cells(), cursor.getValueOffset(), cells.getPosition())
                : null;
    }

    /** Returns the page at {@code index} of the selection. */
    public ElementPage getPage(int index) {
        EntryPage page = result.pages().get(index);
        List<Element> elements = new ArrayList<>();
        EntryCursor cursor = new EntryCursor();
        byte[] mapKey = {};
        for (ByteReader entries = new ByteReader(page.entries()); entries.getRemainingBytes() > 0; ) {
            cursor.readEntry(entries);
            ByteReader key = new ByteReader(page.entries(), cursor.getKeyOffset(), cursor.getKeyLength());
            StorageKeys.skipStatePrefix(key);
            mapKey = key.readBytes(key.getRemainingBytes());
            if (isLive(cursor, selection.getPage(index).stateId())) {
                elements.add(new Element(
                        mapKey, Arrays.copyOfRange(page.entries(), cursor.getValueOffset(), entries.getPosition())));
            }
        }
        return new ElementPage(elements, page.isLast() ? null : Arrays.copyOf(mapKey, mapKey.length + 1));
    }

    /** Returns whether an unexpired value is too large for a lookup. */
    boolean lacksLiveValue() {
        for (OmittedValue value : result.omittedValues()) {
            StateSchema schema = getSchema(value.stateId());
            if (schema.resolveTtlHistory()
                    .isUnexpired(value.expiry(), view.getExpiryWatermark(schema.operator(), shard))) {
                return true;
            }
        }
        return false;
    }

    /** Returns the size of the unexpired values and map keys. */
    long countLiveBytes() {
        long byteCount = 0;
        for (int index = 0; index < selection.valueStateIds().length; index++) {
            byte[] value = findValue(index);
            byteCount += value == null ? 0 : value.length;
        }
        for (int index = 0; index < selection.countPages(); index++) {
            for (Element element : getPage(index).elements()) {
                byteCount += element.mapKey().length + element.value().length;
            }
        }
        return byteCount;
    }

    /** Returns what {@code KeyContext.getExpiryWatermark} does. */
    public long getExpiryWatermark(int stateId) {
        StateSchema schema = getSchema(stateId);
        return schema.resolveTtlHistory().computeMaxExpiredTime(view.getExpiryWatermark(schema.operator(), shard));
    }

    private boolean isLive(EntryCursor cursor, int stateId) {
        StateSchema schema = getSchema(stateId);
        return schema.resolveTtlHistory().isLive(cursor, view.getExpiryWatermark(schema.operator(), shard));
    }

    private StateSchema getSchema(int stateId) {
        return view.getLayout().catalog().schemas().get(stateId);
    }
}
