"""The names of satellites and centers."""

from conftest import BURN, Deployment

from .browser import Page, format_row_selector


def test_show_names_beside_numbers(deployment: Deployment, page: Page) -> None:
    (deployment.directory / "names.csv").write_text("node,name\n3,<b>Dove</b>\n1001,Svalbard\n")
    deployment.stop_main_server()
    deployment.start_main_server("--names", "names.csv")
    command_id = deployment.create_client("operator-1").issue_command(3, BURN)
    page.sign_in(deployment)
    page.expect_text("#satellites", "3 (<b>Dove</b>)")
    page.expect_text("#centers", "1001 (Svalbard)")
    page.select_option("Satellite", "3 (<b>Dove</b>)")
    page.expect_text(format_row_selector(command_id), "3 (<b>Dove</b>)")
