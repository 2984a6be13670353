// Any text is a valid cluster file, or is refused with a line.
#include "base/check.h"
#include "config/config.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  const auto config = headwater::ParseClusterConfig({data, size}, "file");
  HW_CHECK(config.ok() ? !config->replicas().empty() : config.error().message.starts_with("file:"));
  return 0;
}
