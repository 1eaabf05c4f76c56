package io.keylane.protocol.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Compares the layout of a {@code TaggedCodec} with the one in a test resource. {@code -DrecordLayouts} adds new lines to
 * that file. To remove a field, replace the rest of its line after the number with {@code retired}.
 */
public final class RecordedLayout {
    private RecordedLayout() {}

    public static void assertCompatible(String resourceName, Set<String> layout) throws IOException {
        Path file = Path.of("src/test/resources", resourceName);
        SortedSet<String> recorded = new TreeSet<>(Files.readAllLines(file));
        assertThat(findConflicts(recorded, layout))
                .as("Changes that break the layout in %s; TaggedCodec lists the compatible ones", file)
                .isEmpty();
        if (Boolean.getBoolean("recordLayouts")) {
            recorded.addAll(layout);
            Files.write(file, recorded);
        }
    }

    public static List<String> findConflicts(Set<String> recorded, Set<String> layout) {
        List<String> conflicts = new ArrayList<>();
        Set<String> recordedTypes = new HashSet<>();
        for (String line : recorded) {
            recordedTypes.add(line.split(" ", 2)[0]);
            if (!line.endsWith(" retired") && !layout.contains(line)) {
                conflicts.add("changed or removed: " + line);
            }
        }
        for (String line : layout) {
            String[] parts = line.split(" ", 3);
            if (recorded.contains(parts[0] + " " + parts[1] + " retired")) {
                conflicts.add("uses a retired number: " + line);
            } else if (line.endsWith(" required") && recordedTypes.contains(parts[0]) && !recorded.contains(line)) {
                conflicts.add("added, but not @Nullable: " + line);
            }
        }
        return conflicts;
    }
}
