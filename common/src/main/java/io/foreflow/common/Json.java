package io.foreflow.common;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import java.util.List;

/** The one JSON dialect of reports, histories and status pages. */
public final class Json {
    public static final ObjectMapper MAPPER =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    private static final ObjectMapper ANSWERS = MAPPER.copy();

    static {
        ANSWERS.configOverride(List.class).setSetterInfo(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY));
    }

    private Json() {}

    /**
     * Reads what a node of any release has answered. A newer one has more fields, and an older one fewer. An answer that differs in
     * both ways has been reshaped and would be misread, so it is refused.
     */
    public static <T> T readAnswer(String answer, TypeReference<T> type) throws JsonProcessingException {
        ObjectReader reader = ANSWERS.readerFor(type);
        try {
            return reader.readValue(answer);
        } catch (UnrecognizedPropertyException e) {
            return reader.without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                    .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
                    .readValue(answer);
        }
    }
}
