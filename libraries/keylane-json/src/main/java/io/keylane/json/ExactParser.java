package io.keylane.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;

/** Refuses a number that the requested type cannot hold, and an array element that is not of the array's type. */
final class ExactParser extends JsonParserDelegate {
    private static final int DOUBLE_DIGIT_COUNT = 15;
    private static final int FLOAT_DIGIT_COUNT = 6;

    private final Class<?> scalarClass;

    ExactParser(JsonParser parser, Class<?> scalarClass) {
        super(parser);
        this.scalarClass = scalarClass;
    }

    @Override
    public JsonToken nextToken() throws IOException {
        JsonToken token = delegate.nextToken();
        ScalarDeserializer.checkToken(delegate, scalarClass);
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
            checkDigits(value);
        }
        return value;
    }

    @Override
    public float getFloatValue() throws IOException {
        float value = delegate.getFloatValue();
        if (getTextLength() > FLOAT_DIGIT_COUNT || Math.abs(value) < Float.MIN_NORMAL || Float.isInfinite(value)) {
            checkDigits(value);
        }
        return value;
    }

    /** Accepts any correctly rounded print of {@code value}, such as 0.10000000000000001 for 0.1. */
    private void checkDigits(Number value) throws IOException {
        BigDecimal input = new BigDecimal(getText());
        if (Double.isInfinite(value.doubleValue())
                || (input.compareTo(new BigDecimal(value.toString())) != 0
                        && input.compareTo(
                                        new BigDecimal(value.doubleValue()).round(new MathContext(input.precision())))
                                != 0)) {
            throw new RefusedValueException(
                    this,
                    "a %s cannot hold the number's digits; use BigDecimal".formatted(scalarClass.getSimpleName()));
        }
    }
}
