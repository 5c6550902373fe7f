"""The installed images, through Python, the command line and the console."""

import hashlib
import json

from conftest import Deployment, wait_until

from orbital_ledger import Client

from .browser import Page


def test_list_loaded_image_and_unknown_ones(deployment: Deployment, operator: Client, page: Page) -> None:
    image = page.download_directory.name.encode()
    digest = hashlib.sha256(image).hexdigest()
    (deployment.directory / "image.bin").write_bytes(image)
    path = deployment.directory / "load.toml"
    path.write_text('name = "load"\nsatellites = [2]\n[[step]]\nimage = "image.bin"\n')
    with deployment.create_client("operator-2") as approver:
        approver.approve_campaign(operator.issue_campaign(path))
    expected = [None, {"digest": digest, "size": len(image)}, None, None]
    wait_until(lambda: [item["image"] for item in operator.list_installed_images()["items"]] == expected)
    listed = json.loads(deployment.run_orbital("command", "images", "--json").stdout)
    assert [item["image"] for item in listed] == expected

    page.sign_in(deployment)
    page.expect_text("#images tr:nth-child(2) [data-label=Image]", digest)
    page.expect_text("#images tr:nth-child(1) [data-label=Image]", "unknown")
