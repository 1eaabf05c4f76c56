package fraudchecker.verify;

import fraudchecker.model.Hold;
import fraudchecker.model.InvalidRecordException;
import fraudchecker.model.JobResult;
import fraudchecker.util.Json;
import org.apache.kafka.clients.consumer.ConsumerRecord;

final class HoldComparison extends KeyedComparison<String, Hold> {
    HoldComparison(String topic, JobResult result) {
        super(topic);
        result.getExpiredHolds().forEach(this::addRequired);
        result.getOptionalExpiredHolds().forEach(this::addOptional);
    }

    @Override
    Hold parseRecord(ConsumerRecord<byte[], byte[]> record) throws InvalidRecordException {
        return Hold.parseValue(record.value());
    }

    @Override
    String getIdentity(Hold hold) {
        return hold.eventId();
    }

    @Override
    boolean isMatch(Hold expected, Hold actual, ConsumerRecord<byte[], byte[]> record) {
        return expected.equals(actual) && hasKey(record, expected.cardId());
    }

    @Override
    String describeValue(Hold hold) {
        return Json.formatValue(hold);
    }
}
