package io.keylane.coordinator.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks periodically that the log's disk can take the files of a new term. Appends do not show that, because they go to
 * a preallocated segment. The probe writes one byte and does not sync it, so it takes neither space nor time from the log.
 *
 * <p>Thread ownership: its own thread accesses the disk. {@link #getFailure} does not block.
 */
final class DiskProbe implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final Path probeFile;
    private final long requiredBytes;
    private final Thread thread = RaftChannel.createDaemon(this::probeUntilClosed, "raft-disk-probe");
    private final CountDownLatch closeLatch = new CountDownLatch(1);
    private volatile String failure = "";

    DiskProbe(Path probeFile, long requiredBytes) {
        this.probeFile = probeFile.toAbsolutePath();
        this.requiredBytes = requiredBytes;
    }

    void start() {
        thread.start();
    }

    /** Returns the result of the last probe, as in "has ..."; or an empty string. */
    String getFailure() {
        return failure;
    }

    void probeDisk() {
        String newFailure = findFailure();
        if (newFailure.isEmpty() && !failure.isEmpty()) {
            LOG.info("This coordinator's disk is writable again");
        } else if (!newFailure.equals(failure)) {
            LOG.error("This coordinator {}", newFailure);
        }
        failure = newFailure;
    }

    /** Waits for a running probe, unless the disk is stalled. */
    @Override
    public void close() {
        closeLatch.countDown();
        try {
            thread.join(INTERVAL.toMillis());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void probeUntilClosed() {
        try {
            do {
                probeDisk();
            } while (!closeLatch.await(INTERVAL.toMillis(), TimeUnit.MILLISECONDS));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private String findFailure() {
        File directory = Objects.requireNonNull(probeFile.getParent()).toFile();
        // Both sizes are 0 if the file system does not report them.
        if (directory.getUsableSpace() < requiredBytes && directory.getTotalSpace() > 0) {
            return "has a full disk: an election needs %d free bytes in '%s'".formatted(requiredBytes, directory);
        }
        // The free space shows neither a lack of inodes, nor an exhausted quota, nor a read-only file system.
        try {
            Files.write(probeFile, new byte[1], CREATE, WRITE, DELETE_ON_CLOSE);
            return "";
        } catch (IOException e) {
            return "has an unwritable disk: " + e;
        }
    }
}
