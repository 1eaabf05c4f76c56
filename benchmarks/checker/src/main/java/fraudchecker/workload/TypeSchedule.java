package fraudchecker.workload;

import fraudchecker.model.PaymentType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * A periodic, shuffled sequence of payment types. Each CAPTURE slot is paired with its own AUTHORIZATION slot at a
 * fixed distance, so that no hold is captured twice by accident although the generator keeps no state.
 */
final class TypeSchedule {
    private static final int PERIOD = 10_000;

    /** The age of a hold at its CAPTURE. */
    enum CaptureTiming {
        IMMEDIATE,
        AT_EXPIRY,
        BEFORE_EXPIRY,
        AFTER_EXPIRY
    }

    private final PaymentType[] types;
    private final CaptureTiming[] captureTimings = new CaptureTiming[PERIOD];
    private final long[] captureDistances = new long[PERIOD];

    TypeSchedule(Workload workload) {
        Random random = new Random(workload.seed());
        List<PaymentType> slots = new ArrayList<>();
        slots.addAll(Collections.nCopies(countSlots(workload.authorizationShare()), PaymentType.AUTHORIZATION));
        slots.addAll(Collections.nCopies(countSlots(workload.captureShare()), PaymentType.CAPTURE));
        slots.addAll(Collections.nCopies(countSlots(workload.refundShare()), PaymentType.REFUND));
        slots.addAll(Collections.nCopies(PERIOD - slots.size(), PaymentType.PURCHASE));
        Collections.shuffle(slots, random);
        types = slots.toArray(PaymentType[]::new);
        for (int slot = 0; slot < PERIOD; slot++) {
            captureTimings[slot] = types[slot] == PaymentType.CAPTURE ? drawTiming(random) : null;
        }
        pairCaptures(workload, random);
    }

    PaymentType getType(long eventIndex) {
        return types[Math.floorMod(eventIndex, PERIOD)];
    }

    CaptureTiming getCaptureTiming(long captureIndex) {
        return captureTimings[Math.floorMod(captureIndex, PERIOD)];
    }

    long getAuthorizationIndex(long captureIndex) {
        return captureIndex - captureDistances[Math.floorMod(captureIndex, PERIOD)];
    }

    /** Pairs in the declaration order of CaptureTiming, so that the timings that need exact distances choose first. */
    private void pairCaptures(Workload workload, Random random) {
        double timeoutDistance = workload.job().holdTimeoutMs() / 1000.0 * workload.eventTimeRate();
        boolean[] paired = new boolean[PERIOD];
        for (CaptureTiming timing : CaptureTiming.values()) {
            for (int slot = 0; slot < PERIOD; slot++) {
                if (captureTimings[slot] != timing) {
                    continue;
                }
                double minimumDistance =
                        switch (timing) {
                            case IMMEDIATE -> 0;
                            case AT_EXPIRY -> timeoutDistance + workload.eventTimeRate() / 500.0;
                            case BEFORE_EXPIRY -> timeoutDistance * random.nextDouble(0.9);
                            case AFTER_EXPIRY -> timeoutDistance * random.nextDouble(1.1, 1.5);
                        };
                long target = slot - 1 - (long) minimumDistance;
                while (getType(target) != PaymentType.AUTHORIZATION || paired[Math.floorMod(target, PERIOD)]) {
                    target--;
                }
                paired[Math.floorMod(target, PERIOD)] = true;
                captureDistances[slot] = slot - target;
            }
        }
    }

    private static CaptureTiming drawTiming(Random random) {
        int percentile = random.nextInt(100);
        if (percentile < 40) {
            return CaptureTiming.IMMEDIATE;
        }
        if (percentile < 95) {
            return CaptureTiming.BEFORE_EXPIRY;
        }
        return percentile < 98 ? CaptureTiming.AT_EXPIRY : CaptureTiming.AFTER_EXPIRY;
    }

    private static int countSlots(double share) {
        return (int) Math.round(share * PERIOD);
    }
}
