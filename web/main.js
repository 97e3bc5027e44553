// Asks the pod for its overview, again and again, and hands it to each part of the page.

import { Chart } from "./chart.js";
import { Connection, Unauthorized } from "./connection.js";
import { byId, html, show } from "./dom.js";
import { indexed } from "./pod.js";
import { Racks } from "./racks.js";
import { ShardHistory } from "./shard.js";
import { showHeadline, showSummary } from "./summary.js";
import { Timeline } from "./timeline.js";

const LEAST_PERIOD_MS = 100;
const RETRY_MS = 500;

const token = new URLSearchParams(location.hash.slice(1)).get("token") ?? "";
const connection = new Connection(token);
const racks = new Racks();
const timeline = new Timeline();
const chart = new Chart();
const shardHistory = new ShardHistory(connection);

function draw(pod) {
  document.body.dataset.state = "live";
  showSummary(pod);
  racks.update(pod);
  timeline.update(pod);
  chart.update(pod, timeline.events);
  shardHistory.update(pod);
  const server = html("a", { href: connection.link }, `server ${pod.answeredBy}`);
  show(byId("source"), `Pod ${pod.id}, as `, server, " sees it");
}

function drawFailure(error, lastPod) {
  const warn = (text) => showHeadline({ tone: "bad", text });
  if (error instanceof Unauthorized) {
    document.body.dataset.state = "locked";
    showHeadline({ tone: "warn", text: token ? "The pod refused that token" : "No token" });
  } else if (lastPod) {
    document.body.dataset.state = "lost";
    const time = new Date(lastPod.seenAt).toLocaleTimeString("en-GB");
    timeline.noteSilence();
    warn(`No server answers. This is the pod at ${time}; still trying`);
  } else {
    warn(`This server does not answer (${error.message.trim()}); still trying`);
  }
}

// An overview costs the pod a query for each group, so a large pod is asked less often.
const periodMsOf = (pod) => Math.max(LEAST_PERIOD_MS, pod.groups.length);

// A token that is refused is tried again, since the servers may yet be given it.
async function follow() {
  for (let pod; token || document.body.dataset.state !== "locked";) {
    const overview = await connection.overview().catch((error) => drawFailure(error, pod));
    if (overview) draw((pod = indexed(overview)));
    await new Promise((resolve) => setTimeout(resolve, overview ? periodMsOf(pod) : RETRY_MS));
  }
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  location.hash = `token=${encodeURIComponent(byId("token").value.trim())}`;
};
window.onhashchange = () => location.reload();
follow();
