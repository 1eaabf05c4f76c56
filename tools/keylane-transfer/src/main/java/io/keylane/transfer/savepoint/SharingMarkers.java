package io.keylane.transfer.savepoint;

import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Objects in a {@link RunPool} whose names change whenever a command shares runs, so that a reader can detect that without a write.
 *
 * <p>While the pool has runs, a marker is deleted only by the writer of a later one with a greater name. So a listing, which proceeds in the
 * order of the names, has each marker that precedes it, or a later one. No name is used twice.
 */
record SharingMarkers(ObjectStore store, ObjectName directory) {
    private static final String PREFIX = "keylane-sharing-";
    private static final int DIGIT_COUNT = 18;
    private static final Pattern NAME = Pattern.compile(PREFIX + "[0-9]{" + DIGIT_COUNT + "}-.+");

    static boolean isMarkerName(String name) {
        return NAME.matcher(name).matches();
    }

    List<String> listNames() throws IOException {
        return store.listObjects(directory, PREFIX).keySet().stream()
                .filter(SharingMarkers::isMarkerName)
                .toList();
    }

    /** Returns the names of the markers that the new one replaces. */
    List<String> writeMarker() throws IOException {
        List<String> earlierNames = listNames();
        long lastNumber = earlierNames.stream()
                .mapToLong(name -> Long.parseLong(name, PREFIX.length(), PREFIX.length() + DIGIT_COUNT, 10))
                .max()
                .orElse(0);
        String number = Long.toString(lastNumber + 1);
        String name = PREFIX + "0".repeat(DIGIT_COUNT - number.length()) + number + "-" + UUID.randomUUID();
        store.writeObject(directory.resolveChild(name), List.of(new byte[1]));
        return earlierNames;
    }

    void deleteMarkers(List<String> names) throws IOException {
        for (String name : names) {
            store.deleteObject(directory.resolveChild(name));
        }
    }
}
