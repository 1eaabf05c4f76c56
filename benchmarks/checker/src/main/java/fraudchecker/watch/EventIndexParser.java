package fraudchecker.watch;

import fraudchecker.util.Utf8;
import fraudchecker.workload.Identifiers;
import java.util.Arrays;

/** Extracts the event index from a score without a JSON parser, whose cost would add to the measured latency. */
public final class EventIndexParser {
    static final long NO_INDEX = -1;

    private static final byte[] FIELD_NAME = Utf8.encodeText("\"event_id\"");
    private static final byte[] VALUE_PREFIX = Utf8.encodeText("\"" + Identifiers.EVENT_ID_PREFIX);

    private EventIndexParser() {}

    /** Returns NO_INDEX unless the event_id in {@code json} is that of a generated event. */
    public static long parseEventIndex(byte[] json) {
        if (json == null) {
            return NO_INDEX;
        }
        int position = 0;
        while (position < json.length && !hasBytesAt(json, position, FIELD_NAME)) {
            position++;
        }
        position += FIELD_NAME.length;
        while (position < json.length && json[position] != '"') {
            position++;
        }
        if (!hasBytesAt(json, position, VALUE_PREFIX)) {
            return NO_INDEX;
        }
        long index = NO_INDEX;
        for (position += VALUE_PREFIX.length; position < json.length && json[position] != '"'; position++) {
            int digit = json[position] - '0';
            if (digit < 0 || digit > 9) {
                return NO_INDEX;
            }
            index = Math.max(index, 0) * 10 + digit;
        }
        return index;
    }

    private static boolean hasBytesAt(byte[] json, int position, byte[] expected) {
        int end = position + expected.length;
        return end <= json.length
                && json[position] == expected[0]
                && Arrays.equals(json, position, end, expected, 0, expected.length);
    }
}
