# Replaces the instance of ../etc with one whose links carry transfer frames.
services:
  - class: org.yamcs.archive.XtceTmRecorder
  - class: org.yamcs.archive.CommandHistoryRecorder
  - class: org.yamcs.ProcessorCreatorService
    args:
      name: realtime
      type: realtime

dataLinks:
  - name: downlink
    class: org.yamcs.tctm.ccsds.UdpTmFrameLink
    port: ${tm_port}
    frameType: TM
    spacecraftId: 677
    frameLength: 223
    errorDetection: CRC16
    virtualChannels:
      - vcId: 6
        service: PACKET
        maxPacketLength: 2048
        stream: tm_realtime
        packetPreprocessorClassName: org.yamcs.tctm.GenericPacketPreprocessor
        packetPreprocessorArgs:
          timestampOffset: -1
          seqCountOffset: 0
  - name: uplink
    class: org.yamcs.tctm.ccsds.UdpTcFrameLink
    host: 127.0.0.1
    port: ${tc_port}
    spacecraftId: 677
    maxFrameLength: 1024
    errorDetection: CRC16
    virtualChannels:
      - vcId: 6
        mapId: 9
        service: PACKET
        stream: tc_realtime
        commandPostprocessorClassName: org.yamcs.tctm.IssCommandPostprocessor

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
    - name: tc_realtime
      processor: realtime
