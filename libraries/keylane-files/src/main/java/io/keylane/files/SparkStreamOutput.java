package io.keylane.files;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Accepts the output of Spark Structured Streaming only if its log names each file. The files of a failed batch repeat records. */
record SparkStreamOutput(Path directory) implements LakeTable {
    static final String LOG_DIRECTORY = "_spark_metadata";

    @Override
    public List<DataFile> listFiles(Path scope) throws IOException {
        Set<String> committedNames = readCommittedNames();
        List<DataFile> files = FileCollector.collectPlainFiles(scope);
        for (DataFile file : files) {
            if (!committedNames.contains(String.valueOf(file.path().getFileName()))) {
                throw LakeTable.createRefusal(
                        "Spark Structured Streaming",
                        directory,
                        "no batch in %s has committed %s".formatted(LOG_DIRECTORY, file.path()));
            }
        }
        return files;
    }

    /** Each batch has a version line, and then one line per file. A path is absolute where it was written, and its name has a UUID. */
    private Set<String> readCommittedNames() throws IOException {
        var mapper = new ObjectMapper();
        Set<String> names = new HashSet<>();
        for (String batch : LakeTables.listNames(directory.resolve(LOG_DIRECTORY))) {
            if (batch.matches("\\d+(\\.compact)?")) {
                for (String line :
                        Files.readAllLines(directory.resolve(LOG_DIRECTORY).resolve(batch))) {
                    if (line.startsWith("{")) {
                        String path = mapper.readTree(line).path("path").asText();
                        names.add(path.substring(path.lastIndexOf('/') + 1));
                    }
                }
            }
        }
        return names;
    }
}
