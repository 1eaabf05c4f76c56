package fraudchecker.model;

/** The parameters of docs/reference/fraud-job.md that affect the output. */
public record JobParameters(long maxOutOfOrdernessMs, long holdTimeoutMs, long windowMs, long retentionMs) {
    public static final JobParameters DEFAULTS = new JobParameters(2000, 604_800_000L, 60_000, 10_368_000_000L);

    /** Returns whether the job may have deleted a transaction or seen-card entry with the time {@code storedAt}. */
    boolean isDeletable(long storedAt, long watermark) {
        return watermark >= storedAt + retentionMs - 1;
    }
}
