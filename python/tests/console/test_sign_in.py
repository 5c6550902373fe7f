"""Every failure to sign in leads back to the form."""

from oidc_provider import run_provider, run_server


def test_sign_in_after_invalid_tokens_and_sign_out(deployment, operator, page):
    page.open_url(deployment.url)
    for text, expected in (
        ("“wrong”", "Paste the whole output"),
        ("orbital1_" + "0" * 152, "Sign in with a new token"),
    ):
        page.submit_text("token", text)
        page.expect_text("#login [role=alert]", expected)
    field = page.find_element("input[name=token]")
    field.clear()
    field.send_keys(f" “{operator.create_token()}” ")
    page.click_button("Sign in")
    page.expect_text("#identity", "operator-1")
    page.expect_text("#centers", "accepting")
    page.click_button("Sign out")
    page.open_url(deployment.url)
    page.find_element("#login")
    assert page.run_script("return sessionStorage.length + localStorage.length") == 0


def test_sign_out_when_principal_is_revoked(private_deployment, page):
    page.sign_in(private_deployment, "auditor")
    private_deployment.apply_operation("revoke-principal", private_deployment.create_client("auditor").principal)
    page.expect_text("#login [role=alert]", "not signed by the current key")
    assert page.list_texts("main") == []
    page.submit_text("token", private_deployment.create_client("operator-2").create_token())
    page.expect_text("#identity", "operator-2")


def test_sign_in_through_oidc_provider(deployment, page):
    def sign_in(subject):
        page.click_button("Read with single sign-on")
        page.find_element(f"button[name=sub][value={subject}]").click()

    with run_provider() as issuer, run_server(deployment, issuer) as url:
        page.open_url(f"{url}/?code=planted&state=other")
        page.expect_text("#login [role=alert]", "did not start that login")
        sign_in("guest")
        page.expect_text("#login [role=alert]", "none of the claims")
        sign_in("member")
        page.expect_text("#identity", "member@example.org")
        page.reload_page()
        page.expect_text("#centers", "accepting")
        assert "code=" not in page.driver.current_url
