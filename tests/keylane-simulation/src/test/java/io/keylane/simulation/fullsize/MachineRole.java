package io.keylane.simulation.fullsize;

import java.util.Locale;

/** The costs of one kind of machine, from the measurements of journal/simulated-full-size.md. */
enum MachineRole {
    WORKER(4, 0.2, 2.2, 30, 0),
    STORAGE(4, 0.7, 1.6, 30, 0),
    COORDINATOR(2, 0.1, 1.2, 100, 0.25),
    BROKER(4, 0, 2, 0, 0);

    final int coreCount;

    /** The cores of the threads that are not simulated, such as Kafka's fetchers or the store's merges. */
    final double backgroundCores;

    /** The cores that were busy while the stolen time was recorded. */
    final double recordedBusyCores;

    /** The main loop's time to write or read one message. */
    final long messageNanos;

    /** The standard deviation of the logarithm of the machine's speed, which is drawn twice a second. */
    final double speedLogDeviation;

    MachineRole(
            int coreCount,
            double backgroundCores,
            double recordedBusyCores,
            long messageMicros,
            double speedLogDeviation) {
        this.speedLogDeviation = speedLogDeviation;
        this.coreCount = coreCount;
        this.backgroundCores = backgroundCores;
        this.recordedBusyCores = recordedBusyCores;
        this.messageNanos = 1000 * messageMicros;
    }

    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
