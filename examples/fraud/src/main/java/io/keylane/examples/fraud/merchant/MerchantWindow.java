package io.keylane.examples.fraud.merchant;

/** The result for one merchant and window. */
public record MerchantWindow(String merchantId, long windowStart, Totals totals) {
    /** The sums of one window. */
    public record Totals(long count, long amount, long refundCount, long newCardCount) {
        static final Totals EMPTY = new Totals(0, 0, 0, 0);

        Totals addEvent(MerchantEvent event, boolean isNewCard) {
            return new Totals(
                    count + 1,
                    amount + event.amount(),
                    refundCount + (event.isRefund() ? 1 : 0),
                    newCardCount + (isNewCard ? 1 : 0));
        }
    }
}
