package fraudchecker.distributed.log;

import static org.assertj.core.api.Assertions.assertThat;

import fraudchecker.util.Utf8;
import fraudchecker.workload.Identifiers;
import fraudchecker.workload.Workload;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShareTest {
    @Test
    void isolatesHotPartitionAndCoversEachPartitionOnce() {
        Workload workload = Workload.parseProperties(Map.of("partitions", 100, "hot_card_share", 0.05));

        List<BitSet> shares = IntStream.range(0, 50)
                .mapToObj(index -> new Share(index, 50).selectPartitions(workload))
                .toList();

        assertThat(shares.get(0).stream())
                .containsExactly(workload.computePartition(Utf8.encodeText(Identifiers.HOT_CARD_ID)));
        assertThat(shares.subList(1, 50)).extracting(BitSet::cardinality).containsOnly(2, 3);
        assertThat(shares.stream().flatMapToInt(BitSet::stream).sorted().toArray())
                .isEqualTo(IntStream.range(0, 100).toArray());
    }
}
