package io.keylane.coordinator.admin;

import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.protocol.KeyReport;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.format.KeyGroups;
import java.util.HexFormat;
import java.util.List;

/** A hot or slow key, as {@link KeyReport} describes it. {@code key} is masked unless the request asked for keys. */
public record KeyStatus(
        String operator,
        String key,
        int keyGroup,
        long recordsPerSecond,
        int queueLength,
        long drainMillis,
        boolean isSlow,
        int task,
        String worker) {
    /** As on a receipt, a mask leaves the last four characters of a key that has at least twelve. */
    private static final int VISIBLE_LENGTH = 4;

    private static final int MIN_PARTLY_VISIBLE_LENGTH = 12;

    public static KeyStatus fromReport(
            KeyReport report, StateCatalog catalog, int[] keyGroupOwners, String workerName, boolean showsKey) {
        int keyGroup = KeyGroups.getKeyGroup(report.key(), keyGroupOwners.length);
        String text = formatKey(report, catalog);
        int length = text.codePointCount(0, text.length());
        String tail = length < MIN_PARTLY_VISIBLE_LENGTH
                ? ""
                : text.substring(text.offsetByCodePoints(0, length - VISIBLE_LENGTH));
        return new KeyStatus(
                report.operator(),
                // A control character could end the line of a diagnosis, or reprogram a terminal.
                (showsKey ? text : "****" + tail).replaceAll("\\p{Cc}", "?"),
                keyGroup,
                report.recordsPerSecond(),
                report.queueLength(),
                report.drainMillis(),
                report.isSlow(),
                keyGroupOwners[keyGroup],
                workerName);
    }

    /** The coordinators do not have the job's classes, so they decode only built-in formats. */
    private static String formatKey(KeyReport report, StateCatalog catalog) {
        for (Serializer<?> serializer : List.of(Serializers.STRING, Serializers.LONG, Serializers.INTEGER)) {
            if (catalog.schemas().stream()
                    .anyMatch(schema -> schema.operator().equals(report.operator())
                            && schema.keyFormat().equals(serializer.getFormat()))) {
                try {
                    return serializer.fromBytes(report.key()).toString();
                } catch (MalformedBytesException e) {
                    // A job's own serializer may have the name of a built-in format.
                    break;
                }
            }
        }
        return HexFormat.of().formatHex(report.key());
    }
}
