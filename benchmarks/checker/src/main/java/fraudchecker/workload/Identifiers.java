package fraudchecker.workload;

import java.util.HexFormat;

/** The identifiers of generated events, cards and merchants. */
public final class Identifiers {
    public static final String HOT_CARD_ID = "card-hot";
    public static final int HOT_KEY = -1;
    public static final String EVENT_ID_PREFIX = "e";

    private Identifiers() {}

    public static String formatEventId(long eventIndex) {
        return EVENT_ID_PREFIX + eventIndex;
    }

    /** The odd multiplier is a bijection that makes key order independent of Zipf rank and of preload order. */
    public static String formatCardId(int card) {
        return card == HOT_KEY ? HOT_CARD_ID : "card-" + HexFormat.of().toHexDigits(card * 0x9e3779b1);
    }

    public static String formatMerchantId(int merchant) {
        return merchant == HOT_KEY ? "merchant-hot" : "merchant-" + merchant;
    }
}
