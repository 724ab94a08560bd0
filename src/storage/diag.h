#pragma once
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <map>
#include <atomic>
namespace rangefs {
inline long get_switch(const char* name, long value) { const char* text = std::getenv(name); return text ? std::atol(text) : value; }
#define SWITCH(name, value) ([] { static const long v = get_switch(name, value); return v; }())
inline std::atomic<long> max_sync_ns, slow_sync_ns, max_apply_ns;
}
