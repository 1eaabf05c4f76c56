package io.keylane.store.disk.linux;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CacheAdmissionTest {
    private final CacheAdmission admission = new CacheAdmission(0);

    /** Records 1,000 batches within one second, and returns the number of loads. */
    private int countLoads(long startMillis, int cachedCount, int deviceCount) {
        int loadCount = 0;
        for (int batch = 0; batch < 1000; batch++) {
            loadCount += admission.recordReads(cachedCount, deviceCount, startMillis + batch) ? 1 : 0;
        }
        return loadCount;
    }

    @Test
    void loadsAtMaximumRateWhileNothingIsEvicted() {
        assertThat(countLoads(0, 0, 100)).isEqualTo(500);
    }

    @Test
    void loadsRarelyWhileMostReadsMissAFullCache() {
        admission.recordEviction(0);
        assertThat(countLoads(0, 20, 100)).isBetween(20, 25);
        assertThat(countLoads(60_000, 20, 100)).isEqualTo(500);
    }

    @Test
    void reloadsEvictedExtentsOfDataThatAlmostFits() {
        admission.recordEviction(0);
        assertThat(countLoads(0, 98, 2)).isEqualTo(125);
    }
}
