package io.keylane.benchmark.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.keylane.node.StartupException;
import org.junit.jupiter.api.Test;

class CoreSetTest {
    @Test
    void dividesListIntoEqualDisjointParts() {
        CoreSet cores = CoreSet.parseList("0-2,8,10");
        assertEquals("0,1", cores.selectPart(0, 2).toString());
        assertEquals("2,8", cores.selectPart(1, 2).toString());
        assertThrows(StartupException.class, () -> cores.selectPart(0, 6));
    }

    @Test
    void rejectsMalformedList() {
        assertThrows(StartupException.class, () -> CoreSet.parseList("0-"));
    }
}
