package io.keylane.examples.fraud;

import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.Output;
import io.keylane.api.function.SideOutput;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.examples.fraud.card.CardFunction;
import io.keylane.examples.fraud.card.Score;
import io.keylane.examples.fraud.merchant.MerchantEvent;
import io.keylane.examples.fraud.merchant.MerchantFunction;
import io.keylane.examples.fraud.payment.InvalidPaymentException;
import io.keylane.examples.fraud.payment.Payment;
import io.keylane.examples.fraud.payment.PaymentParser;
import io.keylane.kafka.KafkaCluster;
import io.keylane.kafka.KafkaSink;
import io.keylane.kafka.KafkaSource;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Scores each payment against its card's history, and sums the payments of each merchant in windows. */
public final class FraudJob implements Job {
    private static final SideOutput<RejectedPayment> REJECTED_PAYMENTS = new SideOutput<>("rejected-payments");
    private static final Serializer<Payment> PAYMENT = Serializers.forRecord(Payment.class);
    private static final Serializer<MerchantEvent> MERCHANT_EVENT = Serializers.forRecord(MerchantEvent.class);

    private final UnaryOperator<KeyedFunction<String, Payment, Score>> cardDecorator;

    public FraudJob() {
        this(UnaryOperator.identity());
    }

    /** Creates a variant whose card operator runs what {@code cardDecorator} returns for the card function. */
    public FraudJob(UnaryOperator<KeyedFunction<String, Payment, Score>> cardDecorator) {
        this.cardDecorator = cardDecorator;
    }

    @Override
    public String getName() {
        return "fraud";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        FraudOptions options = FraudOptions.parseArguments(arguments);
        KafkaCluster kafka = options.createKafkaCluster();
        String prefix = options.topicPrefix;
        PaymentParser parser = new PaymentParser();
        ResultEncoders encoders = new ResultEncoders();

        KafkaSource source = options.createPaymentSource(kafka);
        DataStream<Payment> parsed =
                graph.readFrom("payments", source).flatMap((record, output) -> parseRecord(parser, record, output));
        parsed.getSideOutput(REJECTED_PAYMENTS)
                .writeTo(KafkaSink.create(kafka, prefix + "rejected-payments", RejectedPayment::encodeRecord));
        DataStream<Payment> payments =
                parsed.withEventTime(Payment::eventTime, Duration.ofMillis(options.maxOutOfOrdernessMillis));

        DataStream<Score> scores = payments.keyBy(Payment::cardId, Serializers.STRING, PAYMENT)
                .process(
                        "card",
                        cardDecorator.apply(new CardFunction(options.holdTimeoutMillis, options.retentionMillis)));
        scores.writeTo(KafkaSink.create(kafka, prefix + "scores", encoders::encodeScore));
        scores.getSideOutput(CardFunction.EXPIRED_HOLDS)
                .writeTo(KafkaSink.create(kafka, prefix + "expired-holds", encoders::encodeExpiredHold));

        payments.map(MerchantEvent::fromPayment)
                .keyBy(MerchantEvent::merchantId, Serializers.STRING, MERCHANT_EVENT)
                .process("merchant", new MerchantFunction(options.windowMillis, options.retentionMillis))
                .writeTo(KafkaSink.create(kafka, prefix + "merchant-windows", encoders::encodeWindow));
    }

    @Override
    public List<String> selectSharedArguments(List<String> arguments) {
        return FraudOptions.parseArguments(arguments).listSharedValues();
    }

    private static void parseRecord(
            PaymentParser parser, ConsumerRecord<byte[], byte[]> record, Output<Payment> output) {
        try {
            output.emit(parser.parsePayment(record.key(), record.value()));
        } catch (InvalidPaymentException exception) {
            output.emit(REJECTED_PAYMENTS, new RejectedPayment(record, exception.getReason()));
        }
    }
}
