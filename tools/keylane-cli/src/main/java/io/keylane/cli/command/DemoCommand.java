package io.keylane.cli.command;

import io.keylane.cli.demo.Demo;
import io.keylane.launcher.process.Installation;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = "Runs the fraud job on a temporary cluster, kills nodes under load and verifies every result.")
public final class DemoCommand implements Callable<Integer> {
    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "Where the search for 100 free ports starts. Default: ${DEFAULT-VALUE}.")
    int firstPort = 7000;

    @Override
    public Integer call() throws IOException {
        return new Demo(Installation.getCurrent(), firstPort).runDemo() ? 0 : 1;
    }
}
