package io.keylane.avro;

import io.keylane.api.function.InvalidRecordException;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.generic.IndexedRecord;
import org.apache.avro.io.Encoder;

/**
 * Writes generic records by field name, and refuses values that would change. Avro's own writer takes fields by index
 * and narrows numbers. Thread-safe.
 */
final class CheckedDatumWriter<T> extends GenericDatumWriter<T> {
    private record SchemaPair(Schema declared, Schema actual) {}

    private final Set<SchemaPair> checkedPairs = ConcurrentHashMap.newKeySet();

    CheckedDatumWriter(Schema schema) {
        super(schema);
    }

    @Override
    protected void writeRecord(Schema schema, Object datum, Encoder encoder) throws IOException {
        IndexedRecord record = (IndexedRecord) datum;
        super.writeRecord(schema, schema.equals(record.getSchema()) ? record : convertRecord(schema, record), encoder);
    }

    @Override
    protected void writeWithoutConversion(Schema schema, Object datum, Encoder encoder) throws IOException {
        if ((datum instanceof Number number && !canHold(schema.getType(), number))
                || (schema.getType() == Schema.Type.FIXED
                        && datum instanceof GenericFixed fixed
                        && fixed.bytes().length != schema.getFixedSize())) {
            throw new InvalidRecordException("The Avro type %s cannot hold this value of class=%s"
                    .formatted(schema.getName(), datum.getClass().getName()));
        }
        super.writeWithoutConversion(schema, datum, encoder);
    }

    private static boolean canHold(Schema.Type type, Number number) {
        return switch (type) {
            case INT -> number instanceof Integer || areEqual(number, number.intValue());
            case LONG -> number instanceof Long || areEqual(number, number.longValue());
            case FLOAT -> number instanceof Float || areEqual(number, number.floatValue());
            case DOUBLE ->
                number instanceof Double || number instanceof Float || areEqual(number, number.doubleValue());
            default -> true;
        };
    }

    private static boolean areEqual(Number first, Number second) {
        return (Double.isFinite(first.doubleValue()) && Double.isFinite(second.doubleValue()))
                ? new BigDecimal(first.toString()).compareTo(new BigDecimal(second.toString())) == 0
                : first.toString().equals(second.toString());
    }

    private IndexedRecord convertRecord(Schema schema, IndexedRecord record) {
        var pair = new SchemaPair(schema, record.getSchema());
        if (!checkedPairs.contains(pair)) {
            SchemaResolution.checkReadable(schema, record.getSchema());
            checkedPairs.add(pair);
        }
        GenericRecordBuilder builder = new GenericRecordBuilder(schema);
        for (Schema.Field field : record.getSchema().getFields()) {
            if (schema.getField(field.name()) == null) {
                throw new InvalidRecordException("The record has field='%s', which schema=%s lacks"
                        .formatted(field.name(), schema.getFullName()));
            }
            builder.set(field.name(), record.get(field.pos()));
        }
        return builder.build();
    }
}
