package fraudchecker.model;

import static org.assertj.core.api.Assertions.assertThat;

import fraudchecker.model.TransactionTable.Transaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TransactionTableTest {
    @Test
    void equalsHashMapForAscendingRepeatedAndIrregularIds() {
        var random = new SplittableRandom(1);
        var table = new TransactionTable();
        Map<String, Transaction> expected = new HashMap<>();
        CardState card = new CardState("card");
        for (int step = 0; step < 60_000; step++) {
            int earlier = random.nextInt(step + 1);
            List<String> ids = List.of(
                    "e" + step,
                    "e" + step,
                    "e" + earlier,
                    "e0" + earlier,
                    "e-" + earlier,
                    "x" + earlier,
                    "e",
                    "e" + "9".repeat(19));
            String writtenId = ids.get(random.nextInt(ids.size()));
            var transaction = new Transaction(card, step, random.nextLong());
            table.putTransaction(writtenId, transaction);
            expected.put(writtenId, transaction);

            String readId = ids.get(random.nextInt(ids.size()));
            assertThat(table.findTransaction(readId)).isEqualTo(expected.get(readId));
        }

        Map<String, Transaction> actual = new HashMap<>();
        table.forEachTransaction(
                (id, transaction) -> assertThat(actual.put(id, transaction)).isNull());
        assertThat(actual).isEqualTo(expected);
    }
}
