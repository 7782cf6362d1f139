package io.tierstream.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.yaml.snakeyaml.Yaml;

class OpenApiTest {
    private final JsonNode document =
            new ObjectMapper().valueToTree(new Yaml().load(Route.class.getResourceAsStream("openapi.yaml")));

    @Test
    void describesExactlyTheRoutesWithTheirParametersAndSecurity() {
        Set<Route> describedRoutes = new HashSet<>();
        for (var path : document.get("paths").properties()) {
            for (var method : path.getValue().properties()) {
                if (method.getKey().equals("parameters")) {
                    continue;
                }
                JsonNode operation = method.getValue();
                Route route =
                        Route.valueOf(operation.get("operationId").asText().toUpperCase(Locale.ROOT));
                assertThat(describedRoutes.add(route)).isTrue();
                assertThat(method.getKey()).isEqualToIgnoringCase(route.getMethod());
                assertThat(path.getKey()).isEqualTo(route.getPathTemplate());
                assertThat(listParameterNames(path.getValue()))
                        .isEqualTo(Pattern.compile("\\{(\\w+)}")
                                .matcher(path.getKey())
                                .results()
                                .map(match -> match.group(1))
                                .toList());
                assertThat(listParameterNames(operation)).containsExactlyInAnyOrderElementsOf(route.getQueryNames());
                assertThat(operation.has("security"))
                        .as("security of %s", route)
                        .isEqualTo(route.isPublic());
            }
        }
        assertThat(describedRoutes).containsExactlyInAnyOrder(Route.values());
    }

    @Test
    void resolvesEveryReference() {
        assertThat(document.findValuesAsText("$ref"))
                .isNotEmpty()
                .allMatch(reference -> document.at(reference.substring(1)).isObject());
    }

    private List<String> listParameterNames(JsonNode owner) {
        return owner.path("parameters")
                .valueStream()
                .map(parameter -> parameter.has("$ref")
                        ? document.at(parameter.get("$ref").asText().substring(1))
                        : parameter)
                .map(parameter -> parameter.get("name").asText())
                .toList();
    }
}
