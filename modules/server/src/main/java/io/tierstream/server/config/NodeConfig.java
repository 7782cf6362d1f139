package io.tierstream.server.config;

import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The validated values of all {@link Settings} for one node. Immutable.
 *
 * <p>Names ignore letter case, values ignore surrounding spaces, and an empty value selects the default. Every refusal is
 * a {@link TierstreamException} of code {@code INVALID_ARGUMENT} that names the setting.
 */
public final class NodeConfig {
    /** The prefix of the environment variables that hold settings. */
    public static final String VARIABLE_PREFIX = "TIERSTREAM_SET_";

    private static final String BYTE_ORDER_MARK = "\uFEFF";
    private static final String LIST_HINT = "`tierstream node --list-settings` prints all";

    private final Map<String, Object> valuesByName = new HashMap<>();

    private NodeConfig(Map<String, String> textsByName) {
        List<String> names = Settings.getAll().stream().map(Setting::name).toList();
        for (String name : textsByName.keySet()) {
            if (!names.contains(name)) {
                throw createRefusal("setting '%s' is unknown; %s", name, suggestNames(name, names));
            }
        }
        for (Setting<?> setting : Settings.getAll()) {
            valuesByName.put(setting.name(), resolveValue(setting, textsByName.getOrDefault(setting.name(), "")));
        }
        validateVoter();
        validateAdvertisedHost();
        validateObjectStore();
        validateSecurity();
    }

    /** Validates {@code settings}, which maps names to texts. */
    public static NodeConfig of(Map<String, String> settings) {
        return new NodeConfig(normalizeSettings(settings));
    }

    /** Validates the settings of three sources, of which a later one takes precedence. An override is {@code KEY=VALUE}. */
    public static NodeConfig load(@Nullable Path file, Map<String, String> environment, List<String> overrides) {
        Map<String, String> settings = file == null ? new TreeMap<>() : readSettings(file);
        settings.putAll(parseEnvironment(environment));
        settings.putAll(parseOverrides(overrides));
        return of(settings);
    }

    /** Reads a UTF-8 properties file into a new map, without validating its settings. */
    public static Map<String, String> readSettings(Path file) {
        var properties = new Properties();
        try {
            String text = Files.readString(file);
            properties.load(new StringReader(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text));
        } catch (NoSuchFileException exception) {
            throw createRefusal("configuration file=%s does not exist", file);
        } catch (CharacterCodingException exception) {
            throw createRefusal("configuration file=%s is not UTF-8 text", file);
        } catch (IOException | IllegalArgumentException exception) {
            throw createRefusal("configuration file=%s cannot be read: %s", file, exception);
        }
        Map<String, String> settings = new TreeMap<>();
        properties.forEach((name, text) -> settings.put((String) name, (String) text));
        return normalizeSettings(settings);
    }

    /** Splits each {@code KEY=VALUE} into a new map, without validating the settings. The last value of a key applies. */
    public static Map<String, String> parseOverrides(List<String> overrides) {
        Map<String, String> settings = new TreeMap<>();
        for (String override : overrides) {
            String[] parts = override.split("=", 2);
            if (parts.length < 2) {
                throw createRefusal("override '%s' does not have the form KEY=VALUE", override);
            }
            settings.put(normalizeName(parts[0]), parts[1].strip());
        }
        return settings;
    }

    @SuppressWarnings("unchecked") // The constructor stores what the setting's own parser or default returned.
    public <T> T getValue(Setting<T> setting) {
        return (T) Objects.requireNonNull(valuesByName.get(setting.name()), setting.name());
    }

    public boolean hasRole(Role role) {
        return getValue(Settings.ROLES).contains(role);
    }

    /** Returns the base URL of the HTTP listener, or null if it is disabled. */
    public @Nullable String findHttpUrl() {
        int port = getValue(Settings.HTTP_PORT);
        String scheme = getValue(Settings.SECURITY_DIRECTORY).isPresent() ? "https://" : "http://";
        return port == 0 ? null : scheme + new Address(getValue(Settings.ADVERTISED_HOST), port);
    }

    /** Returns {@code advertised.host}, and {@code external.host} if it is set. */
    public List<String> getOwnHosts() {
        return Stream.concat(Stream.of(getValue(Settings.ADVERTISED_HOST)), getValue(Settings.EXTERNAL_HOST).stream())
                .toList();
    }

    public Address getAdvertisedAddress() {
        return new Address(getValue(Settings.ADVERTISED_HOST), getValue(Settings.LISTEN_PORT));
    }

    /** Returns this node's entry in {@code controller.voters}. */
    public Optional<Voter> findVoter() {
        int nodeId = getValue(Settings.NODE_ID);
        return getValue(Settings.VOTERS).stream()
                .filter(voter -> voter.nodeId() == nodeId)
                .findFirst();
    }

    private static Map<String, String> parseEnvironment(Map<String, String> environment) {
        Map<String, String> namesByVariable = new HashMap<>();
        for (Setting<?> setting : Settings.getAll()) {
            String suffix = setting.name().toUpperCase(Locale.ROOT).replaceAll("[.-]", "_");
            namesByVariable.put(VARIABLE_PREFIX + suffix, setting.name());
        }
        Map<String, String> settings = new TreeMap<>();
        environment.forEach((variable, text) -> {
            String name = namesByVariable.get(variable);
            if (name != null) {
                settings.put(name, text);
            } else if (variable.startsWith(VARIABLE_PREFIX)) {
                throw createRefusal("environment variable %s names no setting; %s", variable, LIST_HINT);
            }
        });
        return settings;
    }

    /** Names the settings that have the same first component as {@code unknownName}. */
    private static String suggestNames(String unknownName, List<String> names) {
        String prefix = unknownName.split("[._]", 2)[0] + ".";
        List<String> similarNames =
                names.stream().filter(name -> name.startsWith(prefix)).toList();
        return similarNames.isEmpty() ? LIST_HINT : "similar settings are " + String.join(", ", similarNames);
    }

    private Object resolveValue(Setting<?> setting, String text) {
        try {
            return text.isEmpty()
                    ? setting.defaultFunction().apply(this)
                    : setting.type().parser().apply(text);
        } catch (IllegalArgumentException exception) {
            throw createRefusal("setting %s: %s", setting.name(), String.valueOf(exception.getMessage()));
        }
    }

    private void validateVoter() {
        Optional<Voter> voter = findVoter();
        if (voter.isPresent() != hasRole(Role.CONTROLLER)) {
            throw createRefusal(
                    "setting node.roles must include controller exactly when node.id=%d is in controller.voters=%s",
                    getValue(Settings.NODE_ID), getValue(Settings.VOTERS));
        }
        if (voter.isPresent() && !voter.get().address().equals(getAdvertisedAddress())) {
            throw createRefusal(
                    "settings advertised.host and listen.port give address=%s, but controller.voters lists %s",
                    getAdvertisedAddress(), voter.get());
        }
    }

    private void validateAdvertisedHost() {
        validateHost(Settings.ADVERTISED_HOST, getValue(Settings.ADVERTISED_HOST));
        getValue(Settings.EXTERNAL_HOST).ifPresent(host -> validateHost(Settings.EXTERNAL_HOST, host));
    }

    private void validateHost(Setting<?> setting, String host) {
        if (List.of("0.0.0.0", "::", "[::]").contains(host)) {
            throw createRefusal(
                    "setting %s: '%s' is not an address that other processes can reach", setting.name(), host);
        }
        if (host.matches("[^:]*:[0-9]*|.*[/\\s].*")) {
            throw createRefusal(
                    "setting %s: '%s' must be a host name or an IP address, without a port", setting.name(), host);
        }
    }

    private void validateSecurity() {
        if (getValue(Settings.SECURITY_ENABLED)
                && getValue(Settings.SECURITY_DIRECTORY).isEmpty()) {
            throw createRefusal(
                    "setting security.directory: a value is required for listen.host=%s; run `tierstream security init`, or set security.enabled=false to serve without TLS and authentication",
                    getValue(Settings.LISTEN_HOST));
        }
    }

    private void validateObjectStore() {
        requireOnStore(Settings.OBJECT_STORE_ENDPOINT);
        requireOnStore(Settings.OBJECT_STORE_BUCKET);
        CredentialType credentialType = getValue(Settings.OBJECT_STORE_CREDENTIALS);
        refuseWithOtherCredentials(Settings.OBJECT_STORE_CREDENTIALS_FILE, CredentialType.FILE);
        refuseWithOtherCredentials(Settings.OBJECT_STORE_ROLE_ARN, CredentialType.WEB_IDENTITY);
        refuseWithOtherCredentials(Settings.OBJECT_STORE_WEB_IDENTITY_TOKEN_FILE, CredentialType.WEB_IDENTITY);
        refuseWithOtherCredentials(
                Settings.OBJECT_STORE_CREDENTIALS_ENDPOINT, CredentialType.WEB_IDENTITY, CredentialType.INSTANCE_ROLE);
        if (getValue(Settings.OBJECT_STORE_KMS_KEY_ID).isPresent()
                && !getValue(Settings.OBJECT_STORE_ENCRYPTION).orElse("").startsWith("aws:kms")) {
            throw createRefusal(
                    "setting %s has no effect unless object-store.encryption is aws:kms or aws:kms:dsse",
                    Settings.OBJECT_STORE_KMS_KEY_ID.name());
        }
        if (credentialType == CredentialType.STATIC) {
            requireOnStore(Settings.OBJECT_STORE_ACCESS_KEY_ID);
            requireOnStore(Settings.OBJECT_STORE_SECRET_ACCESS_KEY);
        } else if (credentialType == CredentialType.FILE) {
            requireOnStore(Settings.OBJECT_STORE_CREDENTIALS_FILE);
        }
    }

    private void requireOnStore(Setting<? extends Optional<?>> setting) {
        if (hasRole(Role.STORE) && getValue(setting).isEmpty()) {
            throw createRefusal("setting %s: a value is required on a node with the store role", setting.name());
        }
    }

    private void refuseWithOtherCredentials(Setting<? extends Optional<?>> setting, CredentialType... allowedTypes) {
        CredentialType type = getValue(Settings.OBJECT_STORE_CREDENTIALS);
        if (getValue(setting).isPresent() && !List.of(allowedTypes).contains(type)) {
            throw createRefusal(
                    "setting %s has no effect with object-store.credentials=%s; it needs one of %s",
                    setting.name(), type, List.of(allowedTypes));
        }
    }

    private static Map<String, String> normalizeSettings(Map<String, String> settings) {
        Map<String, String> normalized = new TreeMap<>();
        settings.forEach((name, text) -> {
            if (normalized.put(normalizeName(name), text.strip()) != null) {
                throw createRefusal("setting %s is given twice, in different letter cases", normalizeName(name));
            }
        });
        return normalized;
    }

    private static String normalizeName(String name) {
        return name.strip().toLowerCase(Locale.ROOT);
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency of this project.
    private static TierstreamException createRefusal(String format, Object... arguments) {
        return new TierstreamException(ErrorCode.INVALID_ARGUMENT, format.formatted(arguments));
    }
}
