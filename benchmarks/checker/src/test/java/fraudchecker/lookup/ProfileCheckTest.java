package fraudchecker.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import fraudchecker.model.PartitionModel;
import fraudchecker.model.Score;
import fraudchecker.workload.EventGenerator;
import fraudchecker.workload.Identifiers;
import fraudchecker.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProfileCheckTest {
    private static final int EVENT_COUNT = 4;

    /** Checkpoint 1-5 covers the first two of the card's four events, and the unaligned 1-7 has read the third. */
    @ParameterizedTest
    @CsvSource({
        "1-5, 2, 0, ''",
        "1-5, 2, 1, differs from the model",
        "1-5, 0, 0, lacks the earlier offset 0",
        "1-5, 1, 0, lacks the earlier offset 1",
        "1-5, 3, 0, includes the later offset 2",
        "1-5, 4, 0, includes the later offset 3",
        "1-5, 5, 0, differs from the model",
        "1-6, 2, 0, no completed checkpoint",
        "1-7, 1, 0, lacks the earlier",
        "1-7, 3, 0, newer than an answer",
        "1-7, 2, 0, ''",
        "1-7.9, 3, 0, ''",
        "1-7.9, 4, 0, includes the later",
        "1-8, 3, 0, no completed checkpoint",
        "2-9, 3, 0, ''",
        "2-9, 4, 0, includes the later"
    })
    void acceptsOnlyStateOfNamedCheckpoint(String checkpoint, int sequence, long balanceError, String expectedDefect)
            throws IOException {
        Workload workload = Workload.loadFile(
                Path.of("workloads/standard.properties"),
                Map.of("cards", "100", "merchants", "10", "preload_hot_card_purchases", "4"));
        EventGenerator generator = new EventGenerator(workload);
        byte[] key = Identifiers.HOT_CARD_ID.getBytes(UTF_8);
        List<byte[]> values = LongStream.iterate(0, index -> index + 1)
                .filter(index ->
                        generator.getCardId(index).equals(Identifiers.HOT_CARD_ID) && !generator.isInvalid(index))
                .limit(EVENT_COUNT)
                .mapToObj(generator::generateValue)
                .toList();
        List<Score> scores = new ArrayList<>();
        PartitionModel model = new PartitionModel(workload.job(), 0, (score, isDeterministic) -> scores.add(score));
        values.forEach(value -> model.applyRecord(0, key, value));
        Score state = scores.get(Math.max(0, Math.min(sequence, EVENT_COUNT) - 1));
        var answer = new ProfileAnswer(
                state.cardId(), checkpoint, sequence, (int) state.digest(), state.balance() + balanceError, 0);
        var correctAnswer = new ProfileAnswer(
                state.cardId(),
                "1-7",
                2,
                (int) scores.get(1).digest(),
                scores.get(1).balance(),
                0);
        var checkpoints = new CheckpointOffsets(new JsonMapper().readTree("""
                [{"identifier": "1-5", "outcome": "COMPLETED", "source_offsets": [{"source": "payments", "partition": 0, "offset": 2}]},
                 {"identifier": "1-6", "outcome": "DECLINED"},
                 {"identifier": "1-7", "outcome": "COMPLETED", "is_unaligned": true,
                  "source_offsets": [{"source": "payments", "partition": 0, "offset": 3}]},
                 {"identifier": "1-7.9", "outcome": "COMPLETED", "is_unaligned": true,
                  "source_offsets": [{"source": "payments", "partition": 0, "offset": 3}]}]"""));
        List<String> defects = new ArrayList<>();

        var check = new ProfileCheck(workload.job(), 0, List.of(answer, correctAnswer), checkpoints, defects::add);
        IntStream.range(0, EVENT_COUNT).forEach(offset -> check.applyRecord(offset, key, values.get(offset)));
        check.finishCheck();

        assertThat(defects)
                .hasSize(expectedDefect.isEmpty() ? 0 : 1)
                .allMatch(defect -> defect.contains(expectedDefect));
    }
}
