"""The live page, as a person would read it."""

import os

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By


class Page:
    def __init__(self, width=1440, height=900):
        options = webdriver.ChromeOptions()
        for flag in ["headless", "no-proxy-server", "disable-background-networking"]:
            options.add_argument(f"--{flag}")
        if os.geteuid() == 0:  # Chromium does not start as root otherwise.
            options.add_argument("--no-sandbox")
        options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
        self.driver = webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options)
        self.resize(width, height)

    def close(self):
        self.driver.quit()

    def resize(self, width, height):
        metrics = {"width": width, "height": height, "deviceScaleFactor": 0, "mobile": False}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)

    def open(self, address, token=None):
        self.driver.get(f"http://{address}/" + (f"#token={token}" if token else ""))

    def each(self, selector, expression):
        """The value of an expression in `e` for each element, all at one moment."""
        script = f"return [...document.querySelectorAll(arguments[0])].map(e => {expression})"
        return self.driver.execute_script(script, selector)

    def texts(self, selector):
        return self.each(selector, "e.textContent")

    def text(self, selector):
        return "\n".join(self.texts(selector))

    def servers_with(self, selector):
        ids = self.each(f".server {selector}", "e.parentElement.id")
        return sorted(int(id.removeprefix("server-")) for id in ids)

    def element(self, selector):
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def type(self, selector, text):
        self.element(selector).clear()
        self.element(selector).send_keys(str(text))

    def errors(self):
        """Exceptions and breaches of the content policy. Requests to dead servers may fail."""
        log = self.driver.get_log("browser")
        return [e["message"] for e in log if e["level"] == "SEVERE" and e["source"] != "network"]
