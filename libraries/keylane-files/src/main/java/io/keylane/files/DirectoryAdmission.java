package io.keylane.files;

import io.keylane.api.connector.ConnectorException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * Decides whether a job may add files to an output directory, and numbers the jobs that do.
 *
 * <p>Before its first file, a job creates the next <b>claim</b>, whose number is the generation in its file names. The claim of a
 * job that continues the existing output is shared. Any other claim is exclusive and revokes all earlier ones: its job fences the
 * other jobs' writers, and only then looks for their files and verified claims. Of two jobs that race, at most one therefore publishes.
 */
record DirectoryAdmission(FileDestination destination, String jobTag) {
    private static final String CLAIM_PREFIX = "claim-";
    private static final String JOB_PREFIX = "job-";
    private static final String SHARED_MARKER = "shared";
    private static final String VERIFIED_MARKER = "verified";

    private static final String REMEDY =
            "Delete that output and the subdirectory .keylane, or choose another directory.";

    /** A job's workers fence the same streams at once, and so fence each other. */
    private static final int MAX_FENCING_COUNT = 100;

    private static final int NO_GENERATION = 0;

    /**
     * The claims in the directory.
     *
     * @param generation that of the job's valid claim, or {@link #NO_GENERATION}
     * @param mayShare whether the job continues the existing output, and no claim of it was revoked
     */
    private record Claims(int count, int generation, boolean mayShare) {}

    void acceptExistingOutput() throws IOException {
        DurableFiles.createDirectories(getAcceptanceMarker());
    }

    /** @throws ConnectorException if another job's output is in the way */
    void checkAdmission() throws IOException {
        checkAdmission(readClaims());
    }

    /**
     * Returns the generation of the job's files. It holds until the calling writer, which must own its stream, is fenced.
     *
     * @throws ConnectorException if another job's output is in the way
     */
    int acquireGeneration() throws IOException {
        Claims claims = readClaims();
        for (; claims.generation == NO_GENERATION; claims = readClaims()) {
            checkAdmission(claims);
            createClaim(claims.count + 1, claims.mayShare);
        }
        Path verifiedMarker = getClaim(claims.generation).resolve(VERIFIED_MARKER);
        for (int fencingCount = 1; !Files.exists(verifiedMarker); fencingCount++) {
            try {
                destination.fenceOtherJobs(jobTag);
                requireNoOtherOutput();
                DurableFiles.createDirectories(verifiedMarker);
            } catch (IOException exception) {
                if (fencingCount == MAX_FENCING_COUNT) {
                    throw exception;
                }
            }
        }
        return claims.generation;
    }

    private void checkAdmission(Claims claims) throws IOException {
        if (claims.generation == NO_GENERATION && !claims.mayShare) {
            requireNoOtherOutput();
        }
    }

    private Claims readClaims() {
        int count = 0;
        int generation = NO_GENERATION;
        boolean mayShare = Files.isDirectory(getAcceptanceMarker());
        while (Files.isDirectory(getClaim(count + 1))) {
            Path claim = getClaim(++count);
            if (Files.exists(claim.resolve(JOB_PREFIX + jobTag))) {
                generation = count;
                mayShare = false;
            } else if (!Files.exists(claim.resolve(SHARED_MARKER))) {
                generation = NO_GENERATION;
            }
        }
        return new Claims(count, generation, mayShare);
    }

    /** Has no effect if another writer has created that claim, because a rename never replaces a directory that has an entry. */
    private void createClaim(int generation, boolean isShared) throws IOException {
        Path temporaryDirectory = destination.getProgressDirectory().resolve("new-" + UUID.randomUUID());
        List<String> names =
                isShared ? List.of(JOB_PREFIX + jobTag, SHARED_MARKER, VERIFIED_MARKER) : List.of(JOB_PREFIX + jobTag);
        for (String name : names) {
            DurableFiles.createDirectories(temporaryDirectory.resolve(name));
        }
        try {
            DurableFiles.renameFile(temporaryDirectory, getClaim(generation));
        } catch (IOException exception) {
            if (!Files.isDirectory(getClaim(generation))) {
                throw exception;
            }
            for (String name : names) {
                Files.delete(temporaryDirectory.resolve(name));
            }
            Files.delete(temporaryDirectory);
        }
        DurableFiles.syncDirectory(destination.getProgressDirectory());
    }

    private Path getClaim(int generation) {
        return destination.getProgressDirectory().resolve(CLAIM_PREFIX + generation);
    }

    /** Release 0.2.0 created it for every job, so all its jobs keep their right to the directory. */
    private Path getAcceptanceMarker() {
        return destination.getProgressDirectory().resolve(jobTag + "-admitted");
    }

    /** A job that starts anew on the output of another run would show each record twice, also if a reader has removed its files. */
    private void requireNoOtherOutput() throws IOException {
        Path directory = destination.directory();
        for (Path entry : destination.listOutputEntries()) {
            if (PartNames.isOfOtherJob(entry.getFileName().toString(), jobTag) && !Files.isDirectory(entry)) {
                throw new ConnectorException(
                        ("The output directory %s holds %s, which another job or an earlier run" + " wrote. " + REMEDY)
                                .formatted(directory, directory.relativize(entry)));
            }
        }
        for (int generation = 1; Files.isDirectory(getClaim(generation)); generation++) {
            Path claim = getClaim(generation);
            if (Files.exists(claim.resolve(VERIFIED_MARKER)) && !Files.exists(claim.resolve(JOB_PREFIX + jobTag))) {
                throw new ConnectorException(
                        "The output directory %s is that of another job or an earlier run, whose files a reader may have taken. %s"
                                .formatted(directory, REMEDY));
            }
        }
    }
}
