package io.keylane.simulation.fullsize;

import io.keylane.engine.exchange.ExchangeSettings;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The size, the settings and the faults of a {@link FullSizeCluster}. */
@Command(name = "benchmarks/simulate", showDefaultValues = true, sortOptions = false)
final class FullSizeOptions {
    @Option(names = "--help", usageHelp = true, description = "Shows this help.")
    boolean showsHelp;

    @Option(
            names = "--workers",
            description = "Each has 40,000 events/s and 2 partitions. Storage nodes and brokers grow with them.")
    int workerCount = 50;

    @Option(names = "--seconds", description = "The measured time.")
    int measuredSeconds = 10;

    @Option(names = "--warm-up", description = "The seconds of load before it.")
    int warmUpSeconds = 7;

    @Option(names = "--scale", description = "Divides the rate, and multiplies the cost and size of a record.")
    int scale = 20;

    @Option(names = "--seed")
    long seed = 1;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting of the coordinators or workers.")
    List<String> settings = new ArrayList<>();

    @Option(names = "--stalls", arity = "1", description = "Whether the machines lose the recorded CPU time.")
    boolean hasStalls = true;

    @Option(
            names = "--check-all-brokers",
            arity = "1",
            description = "Whether each fetch waits for all brokers, as in 0.5.0.")
    boolean checksAllBrokers;

    @Option(
            names = "--await-replication",
            arity = "1",
            description = "Whether a publication blocks the next one until it is replicated, as in 0.5.0.")
    boolean awaitsReplication;

    @Option(names = "--shuffle", description = "Scores each card on another worker than that of its partition.")
    boolean shufflesCards;

    @Option(names = "--pushing-lanes", description = "With more lanes, they pull their records from storage.")
    int maxPushingLaneCount = ExchangeSettings.DEFAULT.maxPushingLaneCount();

    @Option(names = "--leader-cost", description = "Multiplies the coordinators' time per message. 0.5.0 had 1.3.")
    double leaderCostFactor = 1;

    @Option(names = "--fetch-ms", description = "The time between two fetches of a partition.")
    int fetchMillis = 20;

    @Option(
            names = "--fail-at",
            paramLabel = "SECOND",
            description = "Makes one source throw once, in this measured second.")
    int failureSecond = -1;

    @Option(names = "--kill-at", paramLabel = "SECOND", description = "Kills one worker for good.")
    int killSecond = -1;

    @Option(names = "--progress", description = "Prints a line per simulated second.")
    boolean printsProgress;

    static FullSizeOptions parseArguments(String arguments) {
        var options = new FullSizeOptions();
        new CommandLine(options)
                .setOverwrittenOptionsAllowed(true)
                .parseArgs(arguments.strip().split("\\s+"));
        return options;
    }

    int getPartitionCount() {
        return 2 * workerCount;
    }

    int getStorageNodeCount() {
        return Math.max(3, workerCount * 48 / 50);
    }

    int getBrokerCount() {
        return Math.max(3, workerCount * 36 / 50);
    }

    /** Returns the simulated events per second. */
    int getEventRate() {
        return 40_000 * workerCount / scale;
    }
}
