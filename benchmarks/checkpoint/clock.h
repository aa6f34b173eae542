#pragma once

#include <chrono>
#include <thread>

// The benchmark's times are seconds on the host's monotonic clock.
namespace epochstore::bench {

inline double convert_to_seconds(std::chrono::steady_clock::time_point time) {
  return std::chrono::duration<double>(time.time_since_epoch()).count();
}

inline double get_time() { return convert_to_seconds(std::chrono::steady_clock::now()); }

// For a comparison with the samples of other programs and hosts.
inline double get_unix_time() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

inline std::chrono::milliseconds convert_to_duration(double seconds) {
  return std::chrono::ceil<std::chrono::milliseconds>(std::chrono::duration<double>(seconds));
}

inline void sleep_seconds(double seconds) {
  std::this_thread::sleep_for(std::chrono::duration<double>(seconds));
}

}  // namespace epochstore::bench
