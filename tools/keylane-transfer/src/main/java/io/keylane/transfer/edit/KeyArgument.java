package io.keylane.transfer.edit;

import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.Serializers;
import io.keylane.node.StartupException;
import io.keylane.transfer.state.ValueJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** A key as the user gave it. Messages name its {@code location}, never its {@code text}, which may be a card number. */
public record KeyArgument(String location, String text) {
    public static List<KeyArgument> fromCommandLine(List<String> texts) {
        return IntStream.range(0, texts.size())
                .mapToObj(index -> new KeyArgument("KEY " + (index + 1), texts.get(index)))
                .toList();
    }

    /** Reads one key per line of UTF-8, from standard input if {@code file} is {@code -}. Blank lines are skipped. */
    public static List<KeyArgument> readFile(Path file) throws IOException {
        boolean isStandardInput = file.toString().equals("-");
        String name = isStandardInput ? "standard input" : file.toString();
        String content;
        try {
            content =
                    Serializers.STRING.fromBytes(isStandardInput ? System.in.readAllBytes() : Files.readAllBytes(file));
        } catch (MalformedBytesException exception) {
            throw new StartupException("%s must be text in UTF-8".formatted(name), exception);
        }
        List<String> lines = content.replaceFirst("^\uFEFF", "").lines().toList();
        return IntStream.range(0, lines.size())
                .filter(index -> !lines.get(index).isBlank())
                .mapToObj(index -> new KeyArgument(name + ":" + (index + 1), lines.get(index)))
                .toList();
    }

    byte[] serializeKey(ValueJson<?> format) {
        try {
            return format.serializeArgument(text);
        } catch (StartupException exception) {
            throw new StartupException(location + ": " + exception.getMessage(), exception);
        }
    }

    /** Returns the location, with the probable cause if the key matches nothing. */
    String describeMismatch() {
        if (text.matches("(?s)[\\s\\p{Z}].*|.*[\\s\\p{Z}]|.*\\p{C}.*")) {
            return location + " (has outer whitespace or an invisible character)";
        }
        return text.matches("[\"'].*[\"']") ? location + " (has quotes)" : location;
    }
}
