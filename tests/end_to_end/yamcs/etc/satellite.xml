<?xml version="1.0" encoding="UTF-8"?>
<SpaceSystem name="satellite" xmlns="http://www.omg.org/spec/XTCE/20180204">
  <TelemetryMetaData>
    <ParameterTypeSet>
      <IntegerParameterType name="uint16" signed="false"><IntegerDataEncoding sizeInBits="16"/></IntegerParameterType>
    </ParameterTypeSet>
    <ParameterSet><Parameter name="voltage_mv" parameterTypeRef="uint16"/></ParameterSet>
    <ContainerSet>
      <SequenceContainer name="housekeeping">
        <EntryList>
          <ParameterRefEntry parameterRef="voltage_mv">
            <LocationInContainerInBits referenceLocation="containerStart"><FixedValue>48</FixedValue></LocationInContainerInBits>
          </ParameterRefEntry>
        </EntryList>
      </SequenceContainer>
    </ContainerSet>
  </TelemetryMetaData>
  <!-- The sequence count and the length are 0 here. The link's postprocessor fills them in. -->
  <CommandMetaData>
    <ArgumentTypeSet>
      <IntegerArgumentType name="uint16" signed="false"><IntegerDataEncoding sizeInBits="16"/></IntegerArgumentType>
    </ArgumentTypeSet>
    <MetaCommandSet>
      <MetaCommand name="ping">
        <CommandContainer name="ping">
          <EntryList><FixedValueEntry name="packet" binaryValue="1010C00000000001" sizeInBits="64"/></EntryList>
        </CommandContainer>
      </MetaCommand>
      <MetaCommand name="burn">
        <ArgumentList><Argument name="duration_s" argumentTypeRef="uint16"/></ArgumentList>
        <CommandContainer name="burn">
          <EntryList>
            <FixedValueEntry name="header" binaryValue="1100C0000000" sizeInBits="48"/>
            <ArgumentRefEntry argumentRef="duration_s"/>
          </EntryList>
        </CommandContainer>
      </MetaCommand>
    </MetaCommandSet>
  </CommandMetaData>
</SpaceSystem>
