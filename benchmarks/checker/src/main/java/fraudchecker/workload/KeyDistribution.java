package fraudchecker.workload;

/** One hot key with a fixed share, and otherwise a continuous approximation of a Zipf-Mandelbrot distribution. */
final class KeyDistribution {
    private final int keyCount;
    private final double hotShare;
    private final double firstRank;
    private final double power;
    private final double lowerIntegral;
    private final double upperIntegral;

    KeyDistribution(int keyCount, double exponent, int rankOffset, double hotShare) {
        this.keyCount = keyCount;
        this.hotShare = hotShare;
        this.firstRank = rankOffset + 0.5;
        this.power = 1 - exponent;
        this.lowerIntegral = integrateDensity(firstRank);
        this.upperIntegral = integrateDensity(firstRank + keyCount);
    }

    /** Maps {@code uniform}, a value in [0, 1), to a key in [0, keyCount) or to {@code hotKey}. */
    int selectKey(double uniform, int hotKey) {
        if (uniform < hotShare) {
            return hotKey;
        }
        double integral = lowerIntegral + (uniform - hotShare) / (1 - hotShare) * (upperIntegral - lowerIntegral);
        // StrictMath gives the same key in every thread and invocation, whether interpreted or compiled.
        double rank = power == 0 ? StrictMath.exp(integral) : StrictMath.pow(integral, 1 / power);
        return (int) Math.min(keyCount - 1, rank - firstRank);
    }

    private double integrateDensity(double rank) {
        return power == 0 ? StrictMath.log(rank) : StrictMath.pow(rank, power);
    }
}
