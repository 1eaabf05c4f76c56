package io.keylane.api.serialization;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares that no code changes the elements of an array component once its record exists. {@link Serializers#forRecord} then treats
 * the array as {@linkplain Serializer#isImmutable immutable}. It does not change the format.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Unmodified {}
