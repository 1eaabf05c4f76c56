package io.keylane.benchmarks.features;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Payments at even intervals over {@code durationMillis}. A card pays at 30 merchants, some of them far more often, and one payment in 20
 * is at any of 50,000.
 */
record Workload(long seed, int paymentCount, int cardCount, long durationMillis) {
    private static final long START_MILLIS = 1_700_000_000_000L;
    private static final int MERCHANT_COUNT = 50_000;

    /** Arguments: SEED PAYMENT_COUNT CARD_COUNT SECONDS, and then "generate FILE" or "verify MODE OUTPUT_DIRECTORY". */
    public static void main(String[] arguments) throws IOException {
        var workload = new Workload(
                Long.parseLong(arguments[0]),
                Integer.parseInt(arguments[1]),
                Integer.parseInt(arguments[2]),
                1000 * Long.parseLong(arguments[3]));
        if (arguments[4].equals("generate")) {
            Files.write(Path.of(arguments[5]), (Iterable<String>) () ->
                    workload.generatePayments().map(Workload::formatPayment).iterator());
        } else {
            System.out.println(ResultModel.verifyOutput(workload, arguments[5], Path.of(arguments[6])));
        }
    }

    Stream<Payment> generatePayments() {
        SplittableRandom random = new SplittableRandom(seed);
        return LongStream.range(0, paymentCount).mapToObj(id -> {
            int card = random.nextInt(cardCount);
            long merchant = random.nextInt(20) == 0
                    ? random.nextInt(MERCHANT_COUNT)
                    : (31L * card + (int) (30 * Math.pow(random.nextDouble(), 2))) % MERCHANT_COUNT;
            return new Payment(
                    id,
                    "c" + card,
                    "m" + merchant,
                    (long) Math.exp(random.nextDouble(4, 11)),
                    random.nextInt(25) == 0,
                    random.nextInt(10) == 0,
                    START_MILLIS + id * durationMillis / paymentCount);
        });
    }

    private static String formatPayment(Payment payment) {
        return new String(Payment.JSON.toBytes(payment), StandardCharsets.UTF_8);
    }
}
