package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.launcher.process.Installation;
import org.junit.jupiter.api.Test;

class ScoringExampleIT {
    /** The example's own client checks each decision. */
    @Test
    void changesRulesServesLookupAndArchivesDecisions() {
        var command = new ProcessBuilder("../../examples/scoring/run", Integer.toString(Keylane.findFreePorts()));
        command.environment()
                .put("KEYLANE_HOME", Installation.getCurrent().homeDirectory().toString());
        command.environment().put("JAVA_HOME", System.getProperty("java.home"));

        String output = Keylane.runProcess(command).requireSuccess().output();

        assertThat(output)
                .contains(
                        "ignores the invalid record at partition=0, offset=2",
                        "\"payment_count\":6",
                        "keylane_function_declined_payments_total")
                .containsPattern("keylane_broadcast_invalid_updates_total\\{.*state=\"rules\".*} 1");
        assertThat(output.lines().filter(line -> line.contains("\"outcome\""))).hasSize(7);
        assertThat(output.lines().filter(line -> line.contains("\"reason\""))).hasSize(1);
    }
}
