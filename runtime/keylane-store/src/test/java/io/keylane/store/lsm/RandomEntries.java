package io.keylane.store.lsm;

import io.keylane.store.StoreFixtures.Segment;
import java.util.SplittableRandom;

/** Draws keys and values that reach the edge cases of prefix compression, key words, partitions and chunks. */
record RandomEntries(SplittableRandom random) {
    private static final String[] PREFIXES = {
        "", "\0", "\1", "\1card-00", "\2merchant-1234567", "\7", "\u0080", "\u00ff", "\3" + "p".repeat(200)
    };
    private static final String ALPHABET = "\0\1a\u007f\u0080\u00ff";

    String drawKey() {
        StringBuilder key = new StringBuilder(PREFIXES[random.nextInt(PREFIXES.length)]);
        for (int count = random.nextInt(random.nextInt(20) == 0 ? 20 : 5); count > 0; count--) {
            key.append(ALPHABET.charAt(random.nextInt(ALPHABET.length())));
        }
        return key.toString();
    }

    /** Some values expire a few epochs after {@code epoch}. */
    byte[] drawSegment(long epoch) {
        Segment segment = new Segment();
        for (int count = random.nextInt(random.nextInt(10) == 0 ? 600 : 40); count > 0; count--) {
            String value =
                    Long.toString(random.nextLong(), 36).repeat(random.nextInt(random.nextInt(200) == 0 ? 2000 : 6));
            switch (random.nextInt(5)) {
                case 0 -> segment.delete(drawKey());
                case 1 -> segment.put(drawKey(), value, epoch + random.nextInt(100));
                default -> segment.put(drawKey(), value);
            }
        }
        return segment.encode();
    }
}
