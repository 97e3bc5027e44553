// Without a quorum of its log, no program can tell the newest pod map from an old one: a pod that
// never grew looks just like one whose new servers are off. Under an old map, a recovery would give
// a second history to a group that has moved, and a restart of the map would forget servers. So
// both need an operator's word that the map is the newest. The operator gives it by counting the
// pod's servers, which catches the likeliest mistake.
#pragma once

#include "pod/layout.h"

namespace tenure::pod {

// Without the removed ones.
uint32_t count_servers(const Layout& layout);

// What the operator must do before this layout's map may pass for the newest. Empty if nothing.
// `servers_in_newest_map` is 0 if no word has been given.
std::string ask_for_word(const Layout& layout, uint32_t servers_in_newest_map);

}  // namespace tenure::pod
