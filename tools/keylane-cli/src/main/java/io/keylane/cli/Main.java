package io.keylane.cli;

import io.keylane.admin.ClusterUnavailableException;
import io.keylane.api.connector.LocalPaths;
import io.keylane.cli.command.AddPartitionsCommand;
import io.keylane.cli.command.CheckpointsCommand;
import io.keylane.cli.command.ClusterCommand;
import io.keylane.cli.command.CreateSavepointCommand;
import io.keylane.cli.command.DashboardCommand;
import io.keylane.cli.command.DemoCommand;
import io.keylane.cli.command.GatewayCommand;
import io.keylane.cli.command.InitCommand;
import io.keylane.cli.command.NewCommand;
import io.keylane.cli.command.NodeCommand;
import io.keylane.cli.command.RunCommand;
import io.keylane.cli.command.SavepointCommand;
import io.keylane.cli.command.SkipCommand;
import io.keylane.cli.command.StateCommand;
import io.keylane.cli.command.StatusCommand;
import io.keylane.engine.keyed.ArgumentMask;
import io.keylane.node.AddressCache;
import io.keylane.node.StartupException;
import io.keylane.storage.object.ObjectStoreException;
import io.keylane.transfer.savepoint.SavepointAddress;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code keylane} command. It exits with 0 on success, 2 for a wrong command line and 1 for any other failure. */
@Command(
        name = "keylane",
        versionProvider = Main.VersionProvider.class,
        description = "Runs and inspects Keylane clusters.",
        subcommands = {
            DemoCommand.class,
            NewCommand.class,
            RunCommand.class,
            ClusterCommand.class,
            StatusCommand.class,
            DashboardCommand.class,
            GatewayCommand.class,
            CheckpointsCommand.class,
            SkipCommand.class,
            AddPartitionsCommand.class,
            StateCommand.class,
            SavepointCommand.class,
            CreateSavepointCommand.Backup.class,
            InitCommand.class,
            NodeCommand.Coordinator.class,
            NodeCommand.Storage.class,
            NodeCommand.Worker.class
        })
public final class Main {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Shows this help.")
    boolean isHelpRequested;

    @Option(names = "--version", versionHelp = true, description = "Shows the release.")
    boolean isVersionRequested;

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"keylane " + Main.class.getPackage().getImplementationVersion()};
        }
    }

    public static void main(String[] arguments) {
        AddressCache.limitTimeToLive();
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        CommandLine root = new CommandLine(new Main());
        ServiceLoader.load(Subcommand.class).forEach(root::addSubcommand);
        return root.setUsageHelpWidth(110)
                .registerConverter(Path.class, text -> convertArgument(text, LocalPaths::parsePath))
                .registerConverter(SavepointAddress.class, text -> convertArgument(text, SavepointAddress::new))
                // A key or a job argument may start with @.
                .setExpandAtFiles(false)
                .setParameterExceptionHandler((exception, arguments) -> reportUsageError(exception, List.of(arguments)))
                .setExecutionExceptionHandler(
                        (exception, commandLine, result) -> reportFailure(exception, commandLine));
    }

    private static <T> T convertArgument(String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException exception) {
            throw new CommandLine.TypeConversionException(exception.getMessage());
        }
    }

    private static int reportUsageError(ParameterException exception, List<String> arguments) {
        CommandLine commandLine = exception.getCommandLine();
        PrintWriter errors = commandLine.getErr();
        String message = String.valueOf(exception.getMessage()).replaceFirst("^Error: ", "");
        errors.println("keylane: " + createMask(exception, arguments).maskValues(message));
        UnmatchedArgumentException.printSuggestions(exception, errors);
        errors.printf("See \"%s --help\".%n", commandLine.getCommandSpec().qualifiedName());
        return CommandLine.ExitCode.USAGE;
    }

    /** Any argument may be meant for the job, except the names of commands and the refused value of an option other than a setting. */
    private static ArgumentMask createMask(ParameterException exception, List<String> arguments) {
        CommandLine command = exception.getCommandLine();
        Set<String> shownValues =
                new HashSet<>(List.of(command.getCommandSpec().qualifiedName().split(" ", -1)));
        if (exception instanceof UnmatchedArgumentException unmatched
                && !command.getSubcommands().isEmpty()
                && !unmatched.isUnknownOption()) {
            shownValues.addAll(unmatched.getUnmatched().stream().limit(1).toList());
        } else if (exception.getArgSpec() != null
                && !exception.getArgSpec().typeInfo().isMap()) {
            shownValues.add(exception.getValue());
        }
        return new ArgumentMask(arguments.stream()
                .map(argument -> shownValues.contains(argument.replaceFirst("^--[^=]*=", "")) ? "" : argument)
                .toList());
    }

    private static int reportFailure(Exception exception, CommandLine commandLine) {
        PrintWriter errors = commandLine.getErr();
        if (exception instanceof StartupException
                || exception instanceof ObjectStoreException
                || exception instanceof ClusterUnavailableException) {
            errors.println("keylane: " + exception.getMessage());
        } else if (exception instanceof UncheckedIOException unchecked) {
            errors.println("keylane: " + unchecked.getCause());
        } else if (exception instanceof IOException) {
            errors.println("keylane: " + exception);
        } else {
            exception.printStackTrace(errors);
        }
        return CommandLine.ExitCode.SOFTWARE;
    }
}
