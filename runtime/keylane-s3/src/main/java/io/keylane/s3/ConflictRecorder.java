package io.keylane.s3;

import java.net.HttpURLConnection;
import java.util.concurrent.atomic.AtomicBoolean;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;

/** Tells the sender of a request that one of its attempts got status 409. The SDK reports only the last attempt's status. */
final class ConflictRecorder implements ExecutionInterceptor {
    static final ExecutionAttribute<AtomicBoolean> HAS_CONFLICT = new ExecutionAttribute<>("KeylaneHasConflict");

    @Override
    public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
        if (context.httpResponse().statusCode() == HttpURLConnection.HTTP_CONFLICT) {
            attributes.getOptionalAttribute(HAS_CONFLICT).ifPresent(hasConflict -> hasConflict.set(true));
        }
    }
}
