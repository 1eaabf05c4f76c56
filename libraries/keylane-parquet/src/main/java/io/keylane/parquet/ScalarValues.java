package io.keylane.parquet;

import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.Serializers;
import io.keylane.files.ValueType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.JulianFields;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.jspecify.annotations.Nullable;

/** Converts a primitive Parquet value to the string, number, boolean or bytes whose JSON binds unchanged to its target type. */
final class ScalarValues {
    /** The column's type, and not one of its values, does not fit the target. */
    static final class TypeMismatchException extends RuntimeException {
        private static final long serialVersionUID = 1;

        TypeMismatchException(PrimitiveType type, ValueType target, String remedy) {
            super("'%s' cannot be read as %s. %s"
                    .formatted(type, target.getValueClass().getSimpleName(), remedy));
        }
    }

    private static final Set<LogicalTypeAnnotation> TEXT_TYPES = Set.of(
            LogicalTypeAnnotation.stringType(), LogicalTypeAnnotation.enumType(), LogicalTypeAnnotation.jsonType());
    private static final Set<Class<?>> INTEGER_CLASSES =
            Set.of(Long.class, Integer.class, Short.class, Byte.class, BigInteger.class);
    private static final Set<Class<?>> BINARY_CLASSES = Set.of(byte[].class, ByteBuffer.class);
    private static final Set<Class<?>> ZONED_CLASSES = Set.of(
            Instant.class, OffsetDateTime.class, ZonedDateTime.class, Date.class, Timestamp.class, Calendar.class);
    private static final long EPOCH_JULIAN_DAY = LocalDate.EPOCH.getLong(JulianFields.JULIAN_DAY);

    private final @Nullable ZoneId localTimeZone;

    ScalarValues(@Nullable ZoneId localTimeZone) {
        this.localTimeZone = localTimeZone;
    }

    Object convertValue(Group group, int field, int index, ValueType target) {
        PrimitiveType type = group.getType().getType(field).asPrimitiveType();
        Object value =
                switch (type.getPrimitiveTypeName()) {
                    case BOOLEAN -> group.getBoolean(field, index);
                    case FLOAT -> convertFraction(group.getFloat(field, index), 0x1p24, target);
                    case DOUBLE -> convertFraction(group.getDouble(field, index), 0x1p53, target);
                    case INT32 -> convertInteger(group.getInteger(field, index), type, target);
                    case INT64 -> convertInteger(group.getLong(field, index), type, target);
                    // INT96 does not state whether it is local.
                    case INT96 ->
                        convertTimestamp(
                                decodeInt96(group.getInt96(field, index)),
                                target.getValueClass() != LocalDateTime.class,
                                target);
                    case BINARY, FIXED_LEN_BYTE_ARRAY -> convertBinary(group.getBinary(field, index), type, target);
                };
        String remedy = target.hasCustomDeserializer() ? null : findRemedy(value, type, target.getValueClass());
        if (remedy != null) {
            throw new TypeMismatchException(type, target, remedy);
        }
        return value;
    }

    /** Returns null unless the binding would misread or refuse each value of {@code type}. */
    private static @Nullable String findRemedy(Object value, PrimitiveType type, Class<?> targetClass) {
        if (type.getLogicalTypeAnnotation() instanceof LogicalTypeAnnotation.TimestampLogicalTypeAnnotation timestamp
                && timestamp.isAdjustedToUTC()
                && targetClass == LocalDateTime.class) {
            return "It is in UTC, so use Instant";
        }
        // The binding would decode text as Base64.
        return BINARY_CLASSES.contains(targetClass) && !(value instanceof byte[])
                ? "It is not binary, so use " + value.getClass().getSimpleName()
                : null;
    }

    /** pandas writes integers as doubles if one is missing. From {@code exactLimit} on, it may have rounded them. */
    private static Number convertFraction(Number value, double exactLimit, ValueType target) {
        double number = value.doubleValue();
        if (INTEGER_CLASSES.contains(target.getValueClass())
                && number == Math.rint(number)
                && Math.abs(number) < exactLimit) {
            return (long) number;
        }
        return value;
    }

    private Object convertInteger(long value, PrimitiveType type, ValueType target) {
        LogicalTypeAnnotation logicalType = type.getLogicalTypeAnnotation();
        if (logicalType instanceof DecimalLogicalTypeAnnotation decimal) {
            return BigDecimal.valueOf(value, decimal.getScale());
        } else if (logicalType instanceof LogicalTypeAnnotation.DateLogicalTypeAnnotation) {
            return LocalDate.ofEpochDay(value).toString();
        } else if (logicalType instanceof LogicalTypeAnnotation.TimeLogicalTypeAnnotation time) {
            return LocalTime.ofNanoOfDay(ChronoUnit.valueOf(time.getUnit().name())
                            .getDuration()
                            .multipliedBy(value)
                            .toNanos())
                    .toString();
        } else if (logicalType instanceof LogicalTypeAnnotation.TimestampLogicalTypeAnnotation timestamp) {
            Instant time = Instant.EPOCH.plus(
                    value, ChronoUnit.valueOf(timestamp.getUnit().name()));
            boolean needsZone = !timestamp.isAdjustedToUTC()
                    && (target.isNumber()
                            || (ZONED_CLASSES.contains(target.getValueClass()) && !target.hasCustomDeserializer()));
            return needsZone
                    ? convertTimestamp(resolveLocalTime(time, type, target), true, target)
                    : convertTimestamp(time, timestamp.isAdjustedToUTC(), target);
        } else if (logicalType instanceof LogicalTypeAnnotation.IntLogicalTypeAnnotation integer
                && !integer.isSigned()) {
            return new BigInteger(Long.toUnsignedString(value & (-1L >>> (Long.SIZE - integer.getBitWidth()))));
        }
        return value;
    }

    private Instant resolveLocalTime(Instant storedTime, PrimitiveType type, ValueType target) {
        if (localTimeZone == null) {
            throw new TypeMismatchException(
                    type,
                    target,
                    "It has no time zone, so use LocalDateTime, or name its zone with ParquetFormat.withLocalTimeZone");
        }
        LocalDateTime time = LocalDateTime.ofInstant(storedTime, ZoneOffset.UTC);
        List<ZoneOffset> offsets = localTimeZone.getRules().getValidOffsets(time);
        if (offsets.size() != 1) {
            throw new MalformedBytesException(
                    "the clocks of %s skip or repeat this local time".formatted(localTimeZone));
        }
        return time.toInstant(offsets.get(0));
    }

    private static Instant decodeInt96(Binary value) {
        NanoTime time = NanoTime.fromBinary(value);
        long epochDay = time.getJulianDay() - EPOCH_JULIAN_DAY;
        if (time.getJulianDay() >= 0) {
            return Instant.EPOCH.plus(epochDay, ChronoUnit.DAYS).plusNanos(time.getTimeOfDayNanos());
        }
        // Spark's microseconds since Julian day 0 overflow from the year 287564 on. The same overflow here reverses
        // that.
        long micros = epochDay * TimeUnit.DAYS.toMicros(1) + time.getTimeOfDayNanos() / 1000;
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).plusNanos(time.getTimeOfDayNanos() % 1000);
    }

    private static Object convertTimestamp(Instant time, boolean isInstant, ValueType target) {
        if (target.isNumber()) {
            return time.toEpochMilli();
        }
        return isInstant
                ? time.toString()
                : LocalDateTime.ofInstant(time, ZoneOffset.UTC).toString();
    }

    private static Object convertBinary(Binary value, PrimitiveType type, ValueType target) {
        LogicalTypeAnnotation logicalType = type.getLogicalTypeAnnotation();
        if (logicalType instanceof DecimalLogicalTypeAnnotation decimal) {
            return new BigDecimal(new BigInteger(value.getBytes()), decimal.getScale());
        } else if (logicalType instanceof LogicalTypeAnnotation.Float16LogicalTypeAnnotation) {
            return convertFraction(Float.parseFloat(type.stringifier().stringify(value)), 0x1p11, target);
        }
        boolean isText = logicalType != null && TEXT_TYPES.contains(logicalType);
        if (!isText && BINARY_CLASSES.contains(target.getValueClass())) {
            return value.getBytes();
        }
        return isText || logicalType == null
                ? Serializers.STRING.fromBytes(value.getBytes())
                : type.stringifier().stringify(value);
    }
}
