package fraudchecker.model;

import fraudchecker.util.Hashing;
import fraudchecker.workload.Identifiers;

/** The cards and merchants whose state the model keeps: the hot keys, and a pseudo-random {@code share} of the rest. */
public record KeySample(double share, long seed) {
    public static final KeySample ALL = new KeySample(1, 0);

    /** Stands for all merchants outside the sample. No valid merchant_id is empty. */
    public static final String OTHER_MERCHANTS = "";

    public KeySample {
        if (!(share > 0 && share <= 1)) {
            throw new IllegalArgumentException("--sample " + share + " is not above 0 and at most 1");
        }
    }

    public boolean containsKey(String key) {
        return share == 1 || (Hashing.addString(seed, key) >>> 11) * 0x1.0p-53 < share || Identifiers.isHotKey(key);
    }
}
