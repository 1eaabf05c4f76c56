package fraudchecker.model;

import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The contribution of one input partition to the merchant operator.
 *
 * <p>A seen-card entry depends on the events of one card, which are in one partition, and the window aggregates are
 * sums. The job's windows are therefore the sums of the windows of all partitions.
 */
public final class MerchantModel {
    private static final long NOT_SEEN = -1;

    /** Replaces seen_at once a late event has raced with the deletion of the entry. */
    private static final long NONDETERMINISTIC = -2;

    private record Merchant(String merchantId, Object2LongMap<String> seenAtByCardId) {}

    private final JobParameters parameters;
    private final Map<String, Merchant> merchants = new Object2ObjectOpenHashMap<>();
    private final Map<MerchantWindow.Key, MerchantWindow> windows = new Object2ObjectOpenHashMap<>();
    private final Set<MerchantWindow.Key> reopenedWindows = new HashSet<>();
    private final Set<MerchantWindow.Key> windowsWithUnknownNewCardCount = new HashSet<>();

    MerchantModel(JobParameters parameters) {
        this.parameters = parameters;
    }

    /** {@code cardId} is the canonical instance of the payment's card_id, which the seen-card entries share. */
    void applyPayment(String cardId, Payment payment, long watermark) {
        Merchant merchant = merchants.computeIfAbsent(
                payment.merchantId(), id -> new Merchant(id, new Object2LongOpenHashMap<>(2)));
        MerchantWindow.Key key = createWindowKey(merchant.merchantId(), payment);

        long seenAt = merchant.seenAtByCardId().getOrDefault(cardId, NOT_SEEN);
        boolean isNewCard = seenAt == NOT_SEEN || payment.eventTime() - seenAt >= parameters.retentionMs();
        if (seenAt == NONDETERMINISTIC || (!isNewCard && parameters.isDeletable(seenAt, watermark))) {
            merchant.seenAtByCardId().put(cardId, NONDETERMINISTIC);
            windowsWithUnknownNewCardCount.add(key);
        } else if (isNewCard) {
            merchant.seenAtByCardId().put(cardId, payment.eventTime());
        }

        addToWindow(key, payment, isNewCard);
        if (key.windowStart() + parameters.windowMs() - 1 <= watermark) {
            reopenedWindows.add(key);
        }
    }

    void visitState(StateVisitor visitor) {
        for (Merchant merchant : merchants.values()) {
            for (Object2LongMap.Entry<String> entry : merchant.seenAtByCardId().object2LongEntrySet()) {
                visitor.visitSeenCard(merchant.merchantId(), entry.getKey(), entry.getLongValue());
            }
        }
        windows.values().forEach(visitor::visitWindow);
    }

    /** The merchants outside the sample share one window, which is the sum of many rows and has no new_card_count. */
    void addToOtherMerchants(Payment payment) {
        MerchantWindow.Key key = createWindowKey(KeySample.OTHER_MERCHANTS, payment);
        addToWindow(key, payment, false);
        reopenedWindows.add(key);
    }

    public Collection<MerchantWindow> getWindows() {
        return windows.values();
    }

    /** Returns the windows whose timer may have fired before one of their events arrived. */
    public Set<MerchantWindow.Key> getReopenedWindows() {
        return reopenedWindows;
    }

    public Set<MerchantWindow.Key> getWindowsWithUnknownNewCardCount() {
        return windowsWithUnknownNewCardCount;
    }

    private MerchantWindow.Key createWindowKey(String merchantId, Payment payment) {
        return new MerchantWindow.Key(merchantId, payment.eventTime() / parameters.windowMs() * parameters.windowMs());
    }

    private void addToWindow(MerchantWindow.Key key, Payment payment, boolean isNewCard) {
        long refundCount = payment.type() == PaymentType.REFUND ? 1 : 0;
        MerchantWindow increment = new MerchantWindow(
                key.merchantId(), key.windowStart(), 1, payment.amount(), refundCount, isNewCard ? 1 : 0);
        windows.merge(key, increment, MerchantWindow::addAggregates);
    }
}
