"""Start a real Yamcs with frame links, give it TM frames, and take a TC frame from it.

It prints the packets that Yamcs has extracted, its command and that command's frame, as JSON.
"""

import argparse
import json
import socket
import string
import tempfile
from pathlib import Path

from operate import HOST, TIMEOUT_S, start_yamcs, wait_until
from yamcs.client import YamcsClient


def exchange_frames(arguments: argparse.Namespace, radio: socket.socket) -> dict[str, object]:
    client = YamcsClient(f"{HOST}:{arguments.http_port}")
    wait_until("running instance", lambda: [instance.state for instance in client.list_instances()] == ["RUNNING"])
    archive = client.get_archive("orbital")
    for frame in arguments.tm_frames:
        radio.sendto(frame, (HOST, arguments.tm_port))
    wait_until("packets", lambda: len(list(archive.list_packets())) >= arguments.packet_count)
    client.get_processor("orbital", "realtime").issue_command("/satellite/burn", args={"duration_s": 12})
    tc_frame = radio.recv(2048)

    def list_sent_commands() -> list:
        return [command for command in archive.list_command_history() if "Acknowledge_Sent" in command.acknowledgments]

    wait_until("sent command", list_sent_commands)
    return {
        "packets_hex": [packet.binary.hex() for packet in archive.list_packets()],
        "command_hex": list_sent_commands()[0].binary.hex(),
        "tc_frame_hex": tc_frame.hex(),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ["http_port", "tm_port", "tc_port", "packet_count"]:
        parser.add_argument(name, type=int)
    parser.add_argument("tm_frames", nargs="+", type=bytes.fromhex)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as radio:
        radio.bind((HOST, arguments.tc_port))
        radio.settimeout(TIMEOUT_S)
        templates = {path.name: path for name in ["etc", "frames"] for path in (Path(__file__).parent / name).iterdir()}
        Path(directory, "etc").mkdir()
        for name, template in templates.items():
            Path(directory, "etc", name).write_text(string.Template(template.read_text()).substitute(vars(arguments)))
        with start_yamcs(Path(directory)) as server:
            try:
                print(json.dumps(exchange_frames(arguments, radio)))
            finally:
                server.kill()


if __name__ == "__main__":
    main()
