// Loads the XTCE files in the arguments, and prints as JSON lines how Yamcs encodes each command with seeded values.

import com.google.gson.Gson;
import java.time.Instant;
import java.util.*;
import org.yamcs.ProcessorConfig;
import org.yamcs.YConfiguration;
import org.yamcs.mdb.*;
import org.yamcs.utils.TimeEncoding;
import org.yamcs.xtce.*;

public class EncodeCommands {
    static final int CASE_COUNT = 20;
    static final Random random = new Random(1);
    /** If positive, every integer and length has this value, so that size arguments agree with their arrays. */
    static int commonSize;

    static Object createValue(DataType type) {
        int length = commonSize > 0 ? commonSize : 1 + random.nextInt(4);
        if (type instanceof AggregateDataType aggregate) {
            var members = new LinkedHashMap<String, Object>();
            aggregate.getMemberList().forEach(member -> members.put(member.getName(), createValue(member.getType())));
            return members;
        } else if (type instanceof ArrayDataType array) {
            return java.util.stream.Stream.generate(() -> createValue(array.getElementType())).limit(length).toList();
        } else if (type instanceof EnumeratedDataType enumeration) {
            var states = enumeration.getValueEnumerationList();
            return states.get(random.nextInt(states.size())).getLabel();
        } else if (type instanceof BooleanDataType bool) {
            return random.nextBoolean() ? bool.getOneStringValue() : bool.getZeroStringValue();
        } else if (type instanceof IntegerDataType integer && integer.getEncoding() instanceof IntegerDataEncoding encoding) {
            int shift = 63 - random.nextInt(encoding.getSizeInBits());
            boolean isUnsigned = encoding.getEncoding() == IntegerDataEncoding.Encoding.UNSIGNED;
            return commonSize > 0 ? "" + commonSize
                : isUnsigned ? Long.toUnsignedString(random.nextLong() >>> shift) : "" + (random.nextLong() >> shift);
        } else if (type instanceof FloatDataType number) {
            boolean isWhole = number.getEncoding() instanceof IntegerDataEncoding encoding && encoding.getDefaultCalibrator() == null;
            // Yamcs rounds a value to the 32 bits of its type even if the encoding has 64. Multiples of 1/64 are exact in both.
            boolean isWidened = number.getSizeInBits() < number.getEncoding().getSizeInBits();
            return "" + random.nextInt(1 << random.nextInt(15)) / (isWhole ? 1.0 : isWidened ? 64.0 : 100.0);
        } else if (type instanceof AbsoluteTimeDataType) {
            return Instant.ofEpochSecond(1_700_000_000 + random.nextInt(100_000_000)).toString();
        }
        return HexFormat.of().toHexDigits(random.nextLong(), type instanceof StringDataType ? length : 2 * length);
    }

    static boolean hasArray(DataType type) {
        return type instanceof ArrayDataType
            || type instanceof AggregateDataType aggregate && aggregate.getMemberList().stream().anyMatch(member -> hasArray(member.getType()));
    }

    public static void main(String[] paths) throws Exception {
        TimeEncoding.setUp();
        var loaders = Arrays.stream(paths).map(path -> YConfiguration.wrap(Map.of("type", "xtce", "spec", path))).toList();
        var database = MdbFactory.createInstance(loaders, false, false);
        var processor = new MetaCommandProcessor(new ProcessorData("test", database, new ProcessorConfig()));
        for (var command : database.getMetaCommands()) {
            var free = new ArrayList<>(command.getEffectiveArgumentList());
            for (var assignment : command.getEffectiveArgumentAssignmentList()) {
                free.removeIf(argument -> argument.getName().equals(assignment.getArgumentName()));
            }
            for (int index = 0; index < CASE_COUNT && !command.isAbstract(); index++) {
                commonSize = index < 4 || free.stream().anyMatch(argument -> hasArray(argument.getArgumentType())) ? 1 + index % 4 : 0;
                var arguments = new LinkedHashMap<String, Object>();
                var result = new HashMap<String, Object>(Map.of("name", command.getQualifiedName(), "arguments", arguments));
                try {
                    free.forEach(argument -> arguments.put(argument.getName(), createValue(argument.getArgumentType())));
                    result.put("hex", HexFormat.of().formatHex(processor.buildCommand(command, arguments, 0).getCmdPacket()));
                } catch (Exception error) {
                    result.put("error", error.toString());
                }
                System.out.println(new Gson().toJson(result));
            }
        }
        System.exit(0);
    }
}
