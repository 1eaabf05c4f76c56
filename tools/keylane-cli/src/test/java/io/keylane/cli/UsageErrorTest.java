package io.keylane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class UsageErrorTest {
    @ParameterizedTest
    @ValueSource(strings = {"state import --dir missing s3://bucket/x", "status --config s3://bucket/x"})
    void refusesUriAsPath(String command) {
        assertThat(readUsageError(command)).contains("unsupported scheme s3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "savepoint create --dir missing %s",
                "savepoint create --dir missing --base=%s new",
                "savepoint verify %s"
            })
    void refusesSavepointWithOtherSchemeOrCredentials(String command) {
        assertThat(readUsageError(command.formatted("gs://bucket/x"))).contains("unsupported scheme gs");
        assertThat(readUsageError(command.formatted("s3://user:s3cret@bucket/x")))
                .contains("expected s3://BUCKET/PREFIX")
                .doesNotContain("s3cret");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            cluster start --dir d --job j --api-key=s3cret                | --api-key=<argument 7>
            cluster strat -- postgres://user:s3cret@database              | 'strat'
            cluster start --dir d --job j --set worker.job-arguments[s3cret] | --set
            cluster start --dir d --job j --workers=two -- s3cret         | two
            """)
    void masksValuesThatMayBeJobArguments(String command, String expectedText) {
        assertThat(readUsageError(command)).contains(expectedText).doesNotContain("s3cret");
    }

    private static String readUsageError(String command) {
        StringWriter errors = new StringWriter();
        assertThat(Main.createCommandLine().setErr(new PrintWriter(errors)).execute(command.split(" ", -1)))
                .isEqualTo(CommandLine.ExitCode.USAGE);
        return errors.toString();
    }
}
