package io.keylane.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.util.Arrays;

/** Writes zone ids by default, and records whether the application asks for them itself, as it had to in release 0.1.0. */
final class MapperBuilder extends JsonMapper.Builder {
    private static final SerializationFeature ZONE_IDS = SerializationFeature.WRITE_DATES_WITH_ZONE_ID;
    private static final String EXPLICIT_ZONE_IDS = "keylane.explicit-zone-ids";

    MapperBuilder(JsonFactory factory) {
        super(new JsonMapper(factory));
        _mapper.enable(ZONE_IDS);
    }

    /** Returns {@code writer} with the output that the same configuration of {@code mapper} had in release 0.1.0. */
    static ObjectWriter toFirstReleaseWriter(ObjectMapper mapper, ObjectWriter writer) {
        var modules = mapper.getRegisteredModuleIds();
        boolean hasDefaultZoneIds =
                modules.contains(ExactBinding.class.getName()) && !modules.contains(EXPLICIT_ZONE_IDS);
        return (hasDefaultZoneIds ? writer.without(ZONE_IDS) : writer).withAttribute(LegacyTimes.DROPS_PARTS, true);
    }

    @Override
    public JsonMapper.Builder enable(SerializationFeature... features) {
        Arrays.stream(features).forEach(feature -> configure(feature, true));
        return this;
    }

    @Override
    public JsonMapper.Builder configure(SerializationFeature feature, boolean isEnabled) {
        if (feature == ZONE_IDS && isEnabled) {
            addModule(new SimpleModule(EXPLICIT_ZONE_IDS));
        }
        return super.configure(feature, isEnabled);
    }
}
