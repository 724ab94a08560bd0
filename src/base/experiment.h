#pragma once

namespace rangefs {

/// Each process of the load generator has its own switches, so that one run compares them.
inline unsigned experiment_switches = 0;
inline bool is_switch_on(int index) { return (experiment_switches >> index & 1) != 0; }

}  // namespace rangefs
