package io.keylane.benchmark.scenario;

import io.keylane.benchmark.rules.BlocklistJob;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One configuration to measure, at full scale. {@link Catalog} sets it up; nothing changes it afterwards. */
public final class Case {
    /** The implementation of the job. */
    public enum Engine {
        KEYLANE,
        FLINK_LOCAL,
        FLINK_REMOTE
    }

    /** What happens to the cluster after a third of the measured phase. */
    public enum Fault {
        NONE,
        STORAGE_KILLED,
        STORAGE_SLOW,
        WORKER_KILLED;

        public int countKilledProcesses() {
            return this == STORAGE_KILLED || this == WORKER_KILLED ? 1 : 0;
        }
    }

    /** The distribution has this job. All others are classes of the runner. */
    public static final String DEFAULT_JOB_NAME = "fraud";

    private static final int REPLICA_COUNT = 3;
    /** The smallest heap and off-heap budgets of a storage node need this much. */
    private static final long MIN_NODE_STATE_BYTES = 48 << 20;

    private final String name;
    private final Map<String, Object> workloadOverrides = new TreeMap<>();
    private final List<String> systemArguments = new ArrayList<>();
    private final List<String> jobArguments = new ArrayList<>();
    private Engine engine = Engine.KEYLANE;
    private String jobName = DEFAULT_JOB_NAME;
    private String workloadName = "standard";
    private String target = "";
    private Fault fault = Fault.NONE;
    private StallPattern stallPattern = StallPattern.NONE;
    private long rate;
    private long preloadRate;
    private long seconds;
    private double stateMemoryShare;
    private int liveBytesPerPreloadEvent;
    private boolean measuresTimers;
    private boolean sendsLookups;
    private boolean restartsAfterPreload;

    /** {@code name} is SCENARIO or SCENARIO/VARIANT. The default is Keylane on a backlog of {@code standard}. */
    Case(String name) {
        this.name = name;
    }

    Case setEngine(Engine newEngine) {
        engine = newEngine;
        return this;
    }

    Case setJob(String newJobName) {
        jobName = newJobName;
        return this;
    }

    Case setWorkload(String newWorkloadName) {
        workloadName = newWorkloadName;
        return this;
    }

    Case setProperty(String propertyName, Object value) {
        workloadOverrides.put(propertyName, value);
        return this;
    }

    Case setRate(long eventsPerSecond) {
        rate = eventsPerSecond;
        return this;
    }

    /** The partitions of a backlog diverge in event time, which would leave far more windows open than in a steady state. */
    Case setPreloadRate(long eventsPerSecond) {
        preloadRate = eventsPerSecond;
        return this;
    }

    Case setSeconds(long measuredSeconds) {
        seconds = measuredSeconds;
        return this;
    }

    Case setFault(Fault newFault) {
        fault = newFault;
        return this;
    }

    Case setStallPattern(StallPattern pattern) {
        stallPattern = pattern;
        return this;
    }

    Case setTarget(String description) {
        target = description;
        return this;
    }

    /** Adds options of {@code cluster start} or of the Flink peer. */
    Case addArguments(String... arguments) {
        systemArguments.addAll(List.of(arguments));
        return this;
    }

    Case addJobArguments(String... arguments) {
        jobArguments.addAll(List.of(arguments));
        return this;
    }

    Case measureTimers() {
        measuresTimers = true;
        return this;
    }

    Case sendLookups() {
        sendsLookups = true;
        return this;
    }

    /** Preloads without this case's arguments, and measures in new processes. */
    Case restartAfterPreload() {
        restartsAfterPreload = true;
        return this;
    }

    /** The limit applies from the start, so it derives from an estimate of one replica's live bytes. */
    Case limitStateMemory(double shareOfLiveBytes, int newLiveBytesPerPreloadEvent) {
        stateMemoryShare = shareOfLiveBytes;
        liveBytesPerPreloadEvent = newLiveBytesPerPreloadEvent;
        return this;
    }

    public String getName() {
        return name;
    }

    public Engine getEngine() {
        return engine;
    }

    public String getJobName() {
        return jobName;
    }

    public String getTarget() {
        return target;
    }

    public Fault getFault() {
        return fault;
    }

    public StallPattern getStallPattern() {
        return stallPattern;
    }

    public List<String> getSystemArguments() {
        return List.copyOf(systemArguments);
    }

    public List<String> getJobArguments() {
        return List.copyOf(jobArguments);
    }

    /** Returns the memory for the state of all three replicas, page cache included, or 0 if it is not limited. */
    public long getStateMemoryBytes(Load load) {
        double nodeBytes =
                stateMemoryShare * liveBytesPerPreloadEvent * load.workload().getPreloadEventCount();
        return stateMemoryShare == 0 ? 0 : REPLICA_COUNT * Math.max(MIN_NODE_STATE_BYTES, Math.round(nodeBytes));
    }

    /** Returns 0 for a backlog. */
    public long getPreloadRate() {
        return preloadRate;
    }

    public boolean measuresTimers() {
        return measuresTimers;
    }

    public boolean sendsLookups() {
        return sendsLookups;
    }

    public boolean updatesRules() {
        return jobName.equals(BlocklistJob.NAME);
    }

    public boolean restartsAfterPreload() {
        return restartsAfterPreload;
    }

    String getWorkloadName() {
        return workloadName;
    }

    Map<String, Object> getWorkloadOverrides() {
        return workloadOverrides;
    }

    /** Returns 0 for a backlog. */
    long getRate() {
        return rate;
    }

    /** Returns 0 if the workload's event count determines the duration. */
    long getSeconds() {
        return seconds;
    }
}
