# An ordinary Yamcs instance. Only the hosts and ports of its links refer to the gate.
services:
  - class: org.yamcs.archive.XtceTmRecorder
  - class: org.yamcs.archive.CommandHistoryRecorder
  - class: org.yamcs.ProcessorCreatorService
    args:
      name: realtime
      type: realtime

dataLinks:
  - name: udp-commands
    class: org.yamcs.tctm.UdpTcDataLink
    stream: tc_udp
    host: 127.0.0.1
    port: ${udp_command_port}
    commandPostprocessorClassName: org.yamcs.tctm.IssCommandPostprocessor
  - name: tcp-commands
    class: org.yamcs.tctm.TcpTcDataLink
    stream: tc_tcp
    host: 127.0.0.1
    port: ${tcp_command_port}
    commandPostprocessorClassName: org.yamcs.tctm.IssCommandPostprocessor
  - name: tcp-telemetry
    class: org.yamcs.tctm.TcpTmDataLink
    stream: tm_realtime
    host: 127.0.0.1
    port: ${telemetry_output_port}
    packetPreprocessorClassName: org.yamcs.tctm.GenericPacketPreprocessor
    packetPreprocessorArgs:
      timestampOffset: -1
      seqCountOffset: -1

mdb:
  - type: xtce
    args:
      file: etc/satellite.xml

streamConfig:
  tm:
    - name: tm_realtime
      processor: realtime
  cmdHist: [cmdhist_realtime]
  event: [events_realtime]
  tc:
    - name: tc_udp
      processor: realtime
      tcPatterns: [/satellite/burn]
    - name: tc_tcp
      processor: realtime
