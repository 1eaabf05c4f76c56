package io.keylane.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Locale;

/** Refuses a number that the requested type cannot hold, and an array element that is not of the array's type. */
final class ExactParser extends JsonParserDelegate {
    private static final int DOUBLE_DIGIT_COUNT = 15;
    private static final int FLOAT_DIGIT_COUNT = 6;

    private final Class<?> scalarClass;
    private final boolean declaresType;

    ExactParser(JsonParser parser, Class<?> scalarClass, boolean declaresType) {
        super(parser);
        this.declaresType = declaresType;
        this.scalarClass = scalarClass;
    }

    @Override
    public JsonToken nextToken() throws IOException {
        JsonToken token = delegate.nextToken();
        ScalarDeserializer.checkToken(delegate, scalarClass, declaresType);
        return token;
    }

    @Override
    public byte getByteValue() throws IOException {
        // Jackson reads 128 to 255 as negative numbers.
        if (getIntValue() > Byte.MAX_VALUE) {
            throw new RefusedValueException(this, "the number is out of the range of byte");
        }
        return delegate.getByteValue();
    }

    @Override
    public double getDoubleValue() throws IOException {
        double value = delegate.getDoubleValue();
        if (getTextLength() > DOUBLE_DIGIT_COUNT || Math.abs(value) < Double.MIN_NORMAL || Double.isInfinite(value)) {
            checkDigits(this, getText(), value);
        }
        return value;
    }

    @Override
    public float getFloatValue() throws IOException {
        float value = delegate.getFloatValue();
        if (getTextLength() > FLOAT_DIGIT_COUNT || Math.abs(value) < Float.MIN_NORMAL || Float.isInfinite(value)) {
            checkDigits(this, getText(), value);
        }
        return value;
    }

    /** Accepts any correctly rounded print of {@code value}, such as 0.10000000000000001 for 0.1. */
    static void checkDigits(JsonParser parser, String text, Number value) throws IOException {
        BigDecimal input;
        try {
            input = new BigDecimal(text);
        } catch (NumberFormatException quotesValue) {
            throw new RefusedValueException(parser, "the value is not a decimal number");
        }
        if (Double.isInfinite(value.doubleValue())
                || (input.compareTo(new BigDecimal(value.toString())) != 0
                        && input.compareTo(
                                        new BigDecimal(value.doubleValue()).round(new MathContext(input.precision())))
                                != 0)) {
            throw new RefusedValueException(
                    parser,
                    "a %s cannot hold the number's digits; use BigDecimal"
                            .formatted(value.getClass().getSimpleName().toLowerCase(Locale.ROOT)));
        }
    }
}
