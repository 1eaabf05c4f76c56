package io.keylane.engine.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArgumentMaskTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            --api-key=s3cret             | Unknown option: '--api-key=s3cret' | Unknown option: '--api-key=<argument 1>'
            --key s3$cr(et               | got [--key, s3$cr(et]              | got [--key, <argument 2>]
            -ps3cret c2VjcmV0==          | got -ps3cret c2VjcmV0==            | got <argument 1> <argument 2>
            pg://user:s3cret@host        | Cannot parse pg://user:s3cret@host | Cannot parse <argument 1>
            pg://user:s3cret@host        | The host refused user:s3cret       | The host refused user:<argument 1>
            --property=ssl.key=s3cret    | The key s3cret is invalid          | The key <argument 1> is invalid
            1 a                          | Expected 1 value, a path, not [1, a] | Expected 1 value, a path, not [<argument 1>, <argument 2>]
            --size=1                     | --size=1 must be above 1: 10       | --size=<argument 1> must be above 1: 10
            argument                     | The arguments are [argument]       | The arguments are [<argument 1>]
            --pin 739                    | Unexpected --pin 739 in 739 ms     | Unexpected --pin <argument 2> in 739 ms
            --pin=739                    | Unexpected --pin 739               | Unexpected --pin <argument 1>
            739 ab c                     | got 739 ab c                       | got <argument 1> <argument 2> <argument 3>
            739 --pin 42                 | got 739;--pin;42                   | got <argument 1>;--pin;<argument 3>
            a 1                          | Use data 1 or a 10 times           | Use data 1 or a 10 times
            --verbose                    | Unknown option: --verbose          | Unknown option: --verbose
            """)
    void masksValuesAndKeepsOtherText(String arguments, String message, String expectedMessage) {
        var mask = new ArgumentMask(List.of(arguments.split(" ", -1)));

        assertThat(mask.maskValues(message)).isEqualTo(expectedMessage);
        assertThat(mask.maskValues(expectedMessage)).isEqualTo(expectedMessage);
    }
}
