package io.keylane.cli.command;

import io.keylane.node.admin.AdminJson;
import java.io.IOException;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** The option that selects between JSON and text output. */
final class JsonOption {
    @Option(names = "--json", description = "Prints one JSON value.")
    boolean isJson;

    <T> void printValue(T value, Consumer<T> textPrinter) throws IOException {
        if (isJson) {
            System.out.writeBytes(AdminJson.MAPPER.writeValueAsBytes(value));
            System.out.println();
        } else {
            textPrinter.accept(value);
        }
    }
}
