package fraudchecker.workload;

import java.util.HexFormat;

/** The identifiers of generated events, cards and merchants. */
public final class Identifiers {
    public static final String HOT_CARD_ID = "card-hot";

    /** The first hot key. Each further one, if the hot key moves, is one less. */
    public static final int HOT_KEY = -1;

    public static final String EVENT_ID_PREFIX = "e";

    private static final String HOT_MERCHANT_ID = "merchant-hot";

    private Identifiers() {}

    public static String formatEventId(long eventIndex) {
        return EVENT_ID_PREFIX + eventIndex;
    }

    /** The odd multiplier is a bijection that makes key order independent of Zipf rank and of preload order. */
    public static String formatCardId(int card) {
        return card <= HOT_KEY
                ? formatHotKey(HOT_CARD_ID, card)
                : "card-" + HexFormat.of().toHexDigits(card * 0x9e3779b1);
    }

    public static String formatMerchantId(int merchant) {
        return merchant <= HOT_KEY ? formatHotKey(HOT_MERCHANT_ID, merchant) : "merchant-" + merchant;
    }

    public static boolean isHotKey(String key) {
        return key.startsWith(HOT_CARD_ID) || key.startsWith(HOT_MERCHANT_ID);
    }

    private static String formatHotKey(String firstId, int key) {
        return key == HOT_KEY ? firstId : firstId + "-" + (HOT_KEY - key);
    }
}
