package io.keylane.coordinator.admin;

import java.util.UUID;

/** A restore repeats the deferred erasures of its savepoint as one of its own. No manifest has that one's id, so it starts with the original's. */
public final class ErasureIds {
    private static final String SEPARATOR = ".";

    private ErasureIds() {}

    public static String createRepetitionId(String originalId, UUID uniqueId) {
        return originalId + SEPARATOR + uniqueId;
    }

    public static boolean isSameOrRepetition(String erasureId, String originalId) {
        return erasureId.equals(originalId) || erasureId.startsWith(originalId + SEPARATOR);
    }
}
