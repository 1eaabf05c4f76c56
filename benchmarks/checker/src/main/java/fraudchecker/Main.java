package fraudchecker;

import fraudchecker.broker.BrokerCommand;
import fraudchecker.distributed.DistributedCommand;
import fraudchecker.produce.ProduceCommand;
import fraudchecker.selftest.SelfTestCommand;
import fraudchecker.util.Json;
import fraudchecker.verify.VerifyCommand;
import fraudchecker.watch.WatchCommand;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

@Command(
        name = "checker",
        description = "Acceptance checker for the fraud scoring job.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = ScopeType.INHERIT,
        subcommands = {
            BrokerCommand.class,
            ProduceCommand.class,
            WatchCommand.class,
            VerifyCommand.class,
            RunCommand.class,
            SelfTestCommand.class,
            DistributedCommand.class
        })
public final class Main {
    private static final int ERROR_EXIT_CODE = 2;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Main())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((exception, commandLine, parseResult) -> reportError(exception))
                .execute(arguments));
    }

    private static int reportError(Exception exception) {
        boolean isUsageError = exception instanceof IllegalArgumentException;
        if (!isUsageError) {
            exception.printStackTrace();
        }
        Json.printLine(Map.of("error", isUsageError ? String.valueOf(exception.getMessage()) : exception.toString()));
        return ERROR_EXIT_CODE;
    }
}
