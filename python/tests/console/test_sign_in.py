"""Every failure to sign in leads back to the form."""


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
