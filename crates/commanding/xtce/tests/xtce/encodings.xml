<?xml version="1.0" encoding="UTF-8"?>
<SpaceSystem name="encodings" xmlns="http://www.omg.org/spec/XTCE/20180204">
  <AncillaryDataSet><AncillaryData name="orbital:calibrators">engineering-to-raw</AncillaryData></AncillaryDataSet>
  <CommandMetaData>
    <ArgumentTypeSet>
      <IntegerArgumentType name="u3" sizeInBits="64" signed="false"><IntegerDataEncoding sizeInBits="3" encoding="unsigned"/></IntegerArgumentType>
      <IntegerArgumentType name="u64" sizeInBits="64" signed="false"><IntegerDataEncoding sizeInBits="64" encoding="unsigned"/></IntegerArgumentType>
      <IntegerArgumentType name="i13" sizeInBits="64" signed="true"><IntegerDataEncoding sizeInBits="13" encoding="twosComplement"/></IntegerArgumentType>
      <IntegerArgumentType name="i64" sizeInBits="64" signed="true"><IntegerDataEncoding sizeInBits="64" encoding="twosComplement"/></IntegerArgumentType>
      <IntegerArgumentType name="little_u24" sizeInBits="64" signed="false"><IntegerDataEncoding sizeInBits="24" encoding="unsigned" byteOrder="leastSignificantByteFirst"/></IntegerArgumentType>
      <IntegerArgumentType name="little_i16" sizeInBits="64" signed="true"><IntegerDataEncoding sizeInBits="16" encoding="twosComplement" byteOrder="leastSignificantByteFirst"/></IntegerArgumentType>
      <FloatArgumentType name="little_f64" sizeInBits="64"><FloatDataEncoding sizeInBits="64" byteOrder="leastSignificantByteFirst"/></FloatArgumentType>
      <FloatArgumentType name="scaled" sizeInBits="64">
        <UnitSet><Unit>m</Unit><Unit power="-2">s</Unit></UnitSet>
        <IntegerDataEncoding sizeInBits="16" encoding="twosComplement">
          <DefaultCalibrator><PolynomialCalibrator><Term coefficient="5" exponent="0"/><Term coefficient="10" exponent="1"/></PolynomialCalibrator></DefaultCalibrator>
        </IntegerDataEncoding>
      </FloatArgumentType>
      <AbsoluteTimeArgumentType name="time">
        <Encoding offset="1577836800" scale="0.5"><IntegerDataEncoding sizeInBits="32"/></Encoding>
        <ReferenceTime><Epoch>UNIX</Epoch></ReferenceTime>
      </AbsoluteTimeArgumentType>
      <IntegerArgumentType name="magnitude" sizeInBits="64" signed="true"><IntegerDataEncoding sizeInBits="8" encoding="signMagnitude"/></IntegerArgumentType>
      <IntegerArgumentType name="ones" sizeInBits="64" signed="true"><IntegerDataEncoding sizeInBits="8" encoding="onesComplement"/></IntegerArgumentType>
    </ArgumentTypeSet>
    <MetaCommandSet>
      <MetaCommand name="integers">
        <ArgumentList><Argument name="u3" argumentTypeRef="u3"/><Argument name="i64" argumentTypeRef="i64"/><Argument name="i13" argumentTypeRef="i13"/><Argument name="u64" argumentTypeRef="u64"/></ArgumentList>
        <CommandContainer name="integers">
          <EntryList>
            <FixedValueEntry name="header" binaryValue="1100C0000000" sizeInBits="48"/>
            <ArgumentRefEntry argumentRef="u3"/><ArgumentRefEntry argumentRef="i64"/><ArgumentRefEntry argumentRef="i13"/><ArgumentRefEntry argumentRef="u64"/>
          </EntryList>
        </CommandContainer>
      </MetaCommand>
      <MetaCommand name="little_endian">
        <ArgumentList><Argument name="little_u24" argumentTypeRef="little_u24"/><Argument name="little_i16" argumentTypeRef="little_i16"/><Argument name="little_f64" argumentTypeRef="little_f64"/></ArgumentList>
        <CommandContainer name="little_endian">
          <EntryList>
            <FixedValueEntry name="header" binaryValue="1101C0000000" sizeInBits="48"/>
            <ArgumentRefEntry argumentRef="little_u24"/><ArgumentRefEntry argumentRef="little_i16"/><ArgumentRefEntry argumentRef="little_f64"/>
          </EntryList>
        </CommandContainer>
      </MetaCommand>
      <MetaCommand name="calibrated">
        <ArgumentList><Argument name="scaled" argumentTypeRef="scaled"/><Argument name="time" argumentTypeRef="time"/></ArgumentList>
        <CommandContainer name="calibrated">
          <EntryList>
            <FixedValueEntry name="header" binaryValue="1102C0000000" sizeInBits="48"/>
            <ArgumentRefEntry argumentRef="scaled"/><ArgumentRefEntry argumentRef="time"/>
          </EntryList>
        </CommandContainer>
      </MetaCommand>
      <MetaCommand name="signs">
        <ArgumentList><Argument name="magnitude" argumentTypeRef="magnitude"/><Argument name="ones" argumentTypeRef="ones"/></ArgumentList>
        <CommandContainer name="signs">
          <EntryList>
            <FixedValueEntry name="header" binaryValue="1103C0000000" sizeInBits="48"/>
            <ArgumentRefEntry argumentRef="magnitude"/><ArgumentRefEntry argumentRef="ones"/>
          </EntryList>
        </CommandContainer>
      </MetaCommand>
    </MetaCommandSet>
  </CommandMetaData>
</SpaceSystem>
