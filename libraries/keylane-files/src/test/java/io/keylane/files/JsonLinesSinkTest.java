package io.keylane.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.EncodedRecords;
import io.keylane.api.connector.StreamWriter;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializers;
import io.keylane.json.JsonFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class JsonLinesSinkTest {
    private static final String JOB_INSTANCE_ID = "job";
    private static final JsonFormat<Integer> FORMAT = JsonFormat.forClass(Integer.class);
    private static final List<String> SUBDIRECTORIES = List.of("first", "second");

    @TempDir
    Path directory;

    @Test
    void publishesEachSinkToItsSubdirectoryAndRestoresProgress() throws IOException {
        StreamWriter writer = openWriter();
        assertThat(writer.readProgress()).isNull();
        publishNumber(writer, 0);
        publishNumber(writer, 1);

        assertThat(readNextNumber(openWriter())).isEqualTo(2);
        assertNumbersBelow(2);
    }

    @Test
    void fencesTheFormerWriter() throws IOException {
        StreamWriter formerWriter = openWriter();
        publishNumber(formerWriter, 0);
        StreamWriter writer = openWriter();

        assertThatThrownBy(() -> publishNumber(formerWriter, 1)).isInstanceOf(UncheckedIOException.class);
        publishNumber(writer, 1);
        assertNumbersBelow(2);
    }

    @Test
    void completesATransactionThatFailedBetweenTwoMoves() throws IOException {
        StreamWriter writer = openWriter();
        Path obstacle = Files.createFile(directory.resolve("second"));
        assertThatThrownBy(() -> publishNumber(writer, 0)).isInstanceOf(UncheckedIOException.class);
        Files.delete(obstacle);

        assertThat(readNextNumber(openWriter())).isEqualTo(1);
        assertNumbersBelow(1);
    }

    @Test
    void doesNotRepeatFilesThatAReaderHasRemoved() throws IOException {
        publishNumber(openWriter(), 0);
        Files.delete(DurableFiles.listDirectory(directory.resolve("first")).get(0));

        assertThat(readNextNumber(openWriter())).isEqualTo(1);
        assertThat(directory.resolve("first")).isEmptyDirectory();
    }

    /** Each writer keeps publishing until it is fenced, at whatever step of a transaction or of its own takeover. */
    @Test
    void publishesEachNumberOnceWhileWritersReplaceEachOther() throws IOException {
        AtomicInteger fencedCount = new AtomicInteger();
        List<CompletableFuture<Void>> publishers = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            RandomGenerator random = new SplittableRandom(index);
            Runnable publisher = () -> {
                while (fencedCount.get() < 200) {
                    try {
                        StreamWriter writer = openWriter();
                        for (int count = 0; count < 3; count++) {
                            publishNumber(writer, readNextNumber(writer));
                        }
                    } catch (UncheckedIOException fenced) {
                        fencedCount.incrementAndGet();
                        LockSupport.parkNanos(random.nextLong(20_000_000));
                    }
                }
            };
            publishers.add(CompletableFuture.runAsync(publisher, action -> new Thread(action).start()));
        }
        publishers.forEach(CompletableFuture::join);

        StreamWriter writer = openWriter();
        publishNumber(writer, readNextNumber(writer));
        assertNumbersBelow(readNextNumber(writer));
    }

    @Test
    void refusesTheOutputOfAnotherRunAndACorruptCommitRecord() throws IOException {
        publishNumber(openWriter(), 0);

        assertThatThrownBy(() -> new FileDestination(directory, Set.of(), null).openStream("other", 0))
                .isInstanceOf(ConnectorException.class)
                .hasMessageContaining("another job or an earlier run");
        try (Stream<Path> paths = Files.walk(directory)) {
            Files.write(
                    paths.filter(path -> path.endsWith("commit")).findAny().orElseThrow(),
                    new byte[] {0},
                    StandardOpenOption.APPEND);
        }
        assertThatThrownBy(this::openWriter)
                .isInstanceOf(ConnectorException.class)
                .hasMessageContaining("corrupt");
    }

    @Test
    void letsOnlyAnAcceptedSuccessorAddToTheOutput() throws IOException {
        FileDestination destination = new FileDestination(directory, Set.of(), null);
        publishNumber(openWriter(), 0);

        assertThat(destination.isAdmitted("successor")).isFalse();
        destination.acceptExistingOutput("successor");
        assertThat(destination.isAdmitted("successor")).isTrue();
        StreamWriter successor = destination.openStream("successor", 0);
        assertThat(successor.readProgress()).isNull();
        publishNumber(successor, 1);

        assertThat(DurableFiles.listDirectory(directory.resolve("first"))).hasSize(2);
        assertThat(readNextNumber(openWriter())).isEqualTo(1);
        assertThatThrownBy(() -> destination.openStream("other", 0)).isInstanceOf(ConnectorException.class);
    }

    @Test
    void refusesEarlierRunOnceAnotherHasPublished() throws IOException {
        StreamWriter earlierRun = openWriter();
        publishNumber(new FileDestination(directory, Set.of(), null).openStream("other", 0), 0);

        assertThatThrownBy(() -> publishNumber(earlierRun, 0))
                .isInstanceOfAny(ConnectorException.class, UncheckedIOException.class);
        assertThatThrownBy(this::openWriter).hasMessageContaining("another job or an earlier run");
        assertNumbersBelow(1);
        deleteOutput();
        assertThatThrownBy(this::openWriter).hasMessageContaining("another job or an earlier run");
    }

    @Test
    void refusesOtherRunAfterReaderHasRemovedFiles() throws IOException {
        var destination = new FileDestination(directory, Set.of(), null);
        StreamWriter waitingRun = destination.openStream("waiting", 0);
        StreamWriter writer = openWriter();
        publishNumber(writer, 7);
        deleteOutput();

        assertThatThrownBy(() -> destination.openStream("other", 0)).hasMessageContaining(".keylane");
        assertThatThrownBy(() -> publishNumber(waitingRun, 0))
                .isInstanceOfAny(ConnectorException.class, UncheckedIOException.class);
        publishNumber(writer, 0);
        assertNumbersBelow(1);

        deleteOutput();
        Files.move(destination.getProgressDirectory(), directory.resolve("moved"));
        publishNumber(destination.openStream("other", 0), 0);
        assertNumbersBelow(1);
    }

    @RepeatedTest(20)
    void letsAtMostOneOfConcurrentRunsPublish() throws IOException {
        List<StreamWriter> writers = IntStream.range(0, 3)
                .mapToObj(index -> new FileDestination(directory, Set.of(), null).openStream("run-" + index, 0))
                .toList();
        writers.stream()
                .map(writer -> CompletableFuture.runAsync(
                                () -> publishNumber(writer, 0), action -> new Thread(action).start())
                        .exceptionally(refusal -> null))
                .toList()
                .forEach(CompletableFuture::join);

        try (Stream<Path> paths = Files.walk(directory)) {
            assertThat(paths.map(path -> path.getFileName().toString())
                            .filter(name -> name.startsWith("part-"))
                            .distinct())
                    .hasSizeLessThan(2);
        }
    }

    @Test
    void acceptsSubdirectoryThatIsNamedLikeOutputFile() {
        JsonLinesSink.create(directory, "part-payments", FORMAT).open();

        assertThat(openWriter().readProgress()).isNull();
    }

    @Test
    void ordersFileNamesAcrossWorkersAndRestores() throws IOException {
        FileDestination destination = new FileDestination(directory, Set.of(), null);
        int number = 0;
        for (String job : List.of("a", "b", "c", "d")) {
            if (number > 0) {
                destination.acceptExistingOutput(job);
            }
            for (int attempt = 9; attempt < 12; attempt++) {
                StreamWriter writer = destination.openStream(job, 11 - attempt);
                publishNumber(writer, attempt, number++);
                publishNumber(writer, attempt, number++);
            }
        }

        assertNumbersBelow(number);
    }

    @Test
    void completesCommitOfVersion1AndNamesLaterFilesAfterIt() throws IOException {
        assertThat(openWriter().readProgress()).isNull();
        Path stream = DurableFiles.listDirectory(directory.resolve(".keylane")).get(0);
        Path owner = StreamOwnership.findOwner(stream);
        List<CommitRecord.StagedFile> files = new ArrayList<>();
        for (String subdirectory : SUBDIRECTORIES) {
            Files.writeString(owner.resolve(subdirectory), "0\n");
            files.add(new CommitRecord.StagedFile(subdirectory, subdirectory));
        }
        ByteWriter commit = new ByteWriter();
        commit.writeByte(1);
        Serializers.forStrictRecord(CommitRecord.Version1.class)
                .write(new CommitRecord.Version1(5, Serializers.INTEGER.toBytes(1), files), commit);
        CRC32C checksum = new CRC32C();
        checksum.update(commit.toByteArray());
        commit.writeInt((int) checksum.getValue());
        Files.write(owner.resolve("commit"), commit.toByteArray());

        StreamWriter writer = openWriter();
        publishNumber(writer, readNextNumber(writer));
        assertThat(directory.resolve("first/part-%s00-000000000005.jsonl".formatted(stream.getFileName())))
                .exists();
        assertNumbersBelow(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "..", "a/b", ".keylane"})
    void refusesASubdirectoryThatIsNoPlainName(String name) {
        assertThatThrownBy(() -> JsonLinesSink.create(directory, name, FORMAT))
                .isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void findsOutputOfAnyJobWithoutProgress() throws IOException {
        var destination = new FileDestination(directory, Set.of(), null);
        publishNumber(openWriter(), 0);
        assertThat(destination.mayHaveUntrackedOutput("other")).isFalse();

        Files.move(destination.getProgressDirectory(), directory.resolve("moved"));
        assertThat(destination.mayHaveUntrackedOutput(JOB_INSTANCE_ID)).isTrue();
        assertThat(destination.mayHaveUntrackedOutput("other"))
                .as("the files may be those of an earlier restore")
                .isTrue();

        openWriter().publishRecords(consumer -> {}, new byte[1]);
        assertThat(destination.mayHaveUntrackedOutput(JOB_INSTANCE_ID))
                .as("after a reservation")
                .isTrue();

        deleteOutput();
        assertThat(destination.mayHaveUntrackedOutput(JOB_INSTANCE_ID)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"part-0123abcd-000-000000000005.jsonl, true", "part-00000.jsonl, false", "notes.txt, false"})
    void findsUntrackedOutputOnlyInFilesWithJobTag(String name, boolean isUntracked) throws IOException {
        Files.createFile(Files.createDirectory(directory.resolve("first")).resolve(name));

        assertThat(new FileDestination(directory, Set.of(), null).mayHaveUntrackedOutput(JOB_INSTANCE_ID))
                .isEqualTo(isUntracked);
    }

    private StreamWriter openWriter() {
        return new FileDestination(directory, Set.of(), null).openStream(JOB_INSTANCE_ID, 0);
    }

    private static int readNextNumber(StreamWriter writer) {
        byte[] progress = writer.readProgress();
        return progress == null ? 0 : Serializers.INTEGER.fromBytes(progress);
    }

    private void publishNumber(StreamWriter writer, int number) {
        publishNumber(writer, 1, number);
    }

    private void publishNumber(StreamWriter writer, int attempt, int number) {
        var records = new EncodedRecords() {
            @Override
            public void forEachRecord(Consumer<ByteReader> consumer) {
                for (String subdirectory : SUBDIRECTORIES) {
                    ByteWriter encoded = new ByteWriter();
                    JsonLinesSink.create(directory, subdirectory, FORMAT).encodeRecord(number, encoded);
                    consumer.accept(new ByteReader(encoded.toByteArray()));
                }
            }

            @Override
            public int getAttempt() {
                return attempt;
            }
        };
        writer.publishRecords(records, Serializers.INTEGER.toBytes(number + 1));
    }

    private void deleteOutput() throws IOException {
        for (String subdirectory : SUBDIRECTORIES) {
            for (Path file : DurableFiles.listDirectory(directory.resolve(subdirectory))) {
                Files.delete(file);
            }
        }
    }

    private void assertNumbersBelow(int endNumber) throws IOException {
        for (String subdirectory : SUBDIRECTORIES) {
            List<String> lines = new ArrayList<>();
            for (Path file : new TreeSet<>(DurableFiles.listDirectory(directory.resolve(subdirectory)))) {
                lines.addAll(Files.readAllLines(file));
            }
            assertThat(lines)
                    .isEqualTo(IntStream.range(0, endNumber)
                            .mapToObj(Integer::toString)
                            .toList());
        }
    }
}
