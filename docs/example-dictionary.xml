<?xml version="1.0" encoding="UTF-8"?>
<SpaceSystem name="fleet" xmlns="http://www.omg.org/spec/XTCE/20180204">
  <CommandMetaData>
    <ArgumentTypeSet>
      <IntegerArgumentType name="apid" signed="false"><IntegerDataEncoding sizeInBits="11"/></IntegerArgumentType>
      <IntegerArgumentType name="opcode" signed="false"><IntegerDataEncoding sizeInBits="8"/></IntegerArgumentType>
      <FloatArgumentType name="velocity">
        <UnitSet><Unit>m/s</Unit></UnitSet>
        <FloatDataEncoding sizeInBits="32"/>
        <ValidRangeSet><ValidRange minInclusive="0" maxInclusive="5"/></ValidRangeSet>
      </FloatArgumentType>
      <EnumeratedArgumentType name="direction">
        <IntegerDataEncoding sizeInBits="8"/>
        <EnumerationList><Enumeration value="1" label="PROGRADE"/><Enumeration value="2" label="RETROGRADE"/></EnumerationList>
      </EnumeratedArgumentType>
      <BooleanArgumentType name="switch" zeroStringValue="OFF" oneStringValue="ON"><IntegerDataEncoding sizeInBits="8"/></BooleanArgumentType>
      <StringArgumentType name="path">
        <StringDataEncoding>
          <SizeInBits><Fixed><FixedValue>128</FixedValue></Fixed><TerminationChar>00</TerminationChar></SizeInBits>
        </StringDataEncoding>
      </StringArgumentType>
    </ArgumentTypeSet>
    <MetaCommandSet>
      <MetaCommand name="packet" abstract="true">
        <ArgumentList><Argument name="apid" argumentTypeRef="apid"/><Argument name="opcode" argumentTypeRef="opcode"/></ArgumentList>
        <CommandContainer name="packet">
          <EntryList>
            <FixedValueEntry name="version_and_type" binaryValue="02" sizeInBits="5"/>
            <ArgumentRefEntry argumentRef="apid"/>
            <FixedValueEntry name="sequence_and_length" binaryValue="C0000000" sizeInBits="32"/>
            <ArgumentRefEntry argumentRef="opcode"/>
          </EntryList>
        </CommandContainer>
      </MetaCommand>
      <MetaCommand name="burn" shortDescription="Fire the thruster">
        <BaseMetaCommand metaCommandRef="packet">
          <ArgumentAssignmentList>
            <ArgumentAssignment argumentName="apid" argumentValue="256"/>
            <ArgumentAssignment argumentName="opcode" argumentValue="1"/>
          </ArgumentAssignmentList>
        </BaseMetaCommand>
        <ArgumentList><Argument name="delta_v" argumentTypeRef="velocity"/><Argument name="direction" argumentTypeRef="direction"/></ArgumentList>
        <CommandContainer name="burn">
          <EntryList><ArgumentRefEntry argumentRef="delta_v"/><ArgumentRefEntry argumentRef="direction"/></EntryList>
          <BaseContainer containerRef="packet"/>
        </CommandContainer>
      </MetaCommand>
      <MetaCommand name="delete_file" shortDescription="Delete a file on board">
        <BaseMetaCommand metaCommandRef="packet">
          <ArgumentAssignmentList>
            <ArgumentAssignment argumentName="apid" argumentValue="256"/>
            <ArgumentAssignment argumentName="opcode" argumentValue="2"/>
          </ArgumentAssignmentList>
        </BaseMetaCommand>
        <ArgumentList><Argument name="path" argumentTypeRef="path"/></ArgumentList>
        <CommandContainer name="delete_file">
          <EntryList><ArgumentRefEntry argumentRef="path"/></EntryList>
          <BaseContainer containerRef="packet"/>
        </CommandContainer>
      </MetaCommand>
      <MetaCommand name="set_heater" shortDescription="Switch the catalyst bed heater">
        <BaseMetaCommand metaCommandRef="packet">
          <ArgumentAssignmentList>
            <ArgumentAssignment argumentName="apid" argumentValue="16"/>
            <ArgumentAssignment argumentName="opcode" argumentValue="1"/>
          </ArgumentAssignmentList>
        </BaseMetaCommand>
        <ArgumentList><Argument name="state" argumentTypeRef="switch"/></ArgumentList>
        <CommandContainer name="set_heater">
          <EntryList><ArgumentRefEntry argumentRef="state"/></EntryList>
          <BaseContainer containerRef="packet"/>
        </CommandContainer>
      </MetaCommand>
    </MetaCommandSet>
  </CommandMetaData>
</SpaceSystem>
