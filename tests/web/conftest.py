"""Gives tests the live page in a headless Chromium."""

import pytest
from page import Page


@pytest.fixture
def page():
    page = Page()
    yield page
    try:
        assert not page.errors()
    finally:
        page.close()
