package io.keylane.chaos.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.launcher.process.Role;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpisodePlannerTest {
    private static final int EPISODE_COUNT = 300;

    @Test
    void derivesEpisodesFromSeed() {
        assertThat(planEpisodes(1, 4)).isEqualTo(planEpisodes(1, 4)).isNotEqualTo(planEpisodes(2, 4));
    }

    @Test
    void drawsEachTypeAndOverlappingFaults() {
        List<List<Fault>> episodes = planEpisodes(1, 4);

        assertThat(episodes.stream().flatMap(List::stream).map(Fault::type)).contains(FaultType.values());
        assertThat(episodes).anyMatch(faults -> faults.size() == 3);
    }

    @ParameterizedTest
    @CsvSource({"1, 3", "2, 3", "3, 4", "4, 5"})
    void staysWithinTolerance(long seed, int storageNodeCount) {
        Set<String> corruptNodes = new HashSet<>();
        Set<String> lostNodes = new HashSet<>();
        for (List<Fault> faults : planEpisodes(seed, storageNodeCount)) {
            List<String> targets =
                    faults.stream().flatMap(fault -> fault.nodeNames().stream()).toList();
            assertThat(targets).doesNotHaveDuplicates().noneMatch(lostNodes::contains);
            Set<String> damagedNodes = new HashSet<>(corruptNodes);
            for (Fault fault : faults) {
                String nodeName = fault.nodeNames().get(0);
                if (fault.type().destroysData()) {
                    damagedNodes.add(nodeName);
                }
                switch (fault.type()) {
                    case CORRUPTION -> corruptNodes.add(nodeName);
                    case WIPE -> corruptNodes.remove(nodeName);
                    case STORAGE_NODE_LOSS -> {
                        corruptNodes.remove(nodeName);
                        lostNodes.add(nodeName);
                    }
                    default -> {}
                }
            }
            assertThat(damagedNodes.stream().map(name -> name.replaceAll("-.*", "")))
                    .doesNotHaveDuplicates();
        }
        assertThat(lostNodes).hasSize(storageNodeCount - 3);
    }

    private static List<List<Fault>> planEpisodes(long seed, int storageNodeCount) {
        Map<String, Role> rolesByNode = new HashMap<>();
        Map.of(Role.COORDINATOR, 3, Role.STORAGE, storageNodeCount, Role.WORKER, 2)
                .forEach((role, count) ->
                        IntStream.range(0, count).forEach(index -> rolesByNode.put(role + "-" + index, role)));
        var planner = new EpisodePlanner(seed, List.of(FaultType.values()), Duration.ofSeconds(10), rolesByNode);
        return IntStream.range(0, EPISODE_COUNT)
                .mapToObj(index -> planner.planEpisode("coordinator-" + index % 3))
                .toList();
    }
}
