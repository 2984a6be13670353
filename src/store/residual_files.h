// A ResidualStore in the runtime folder. A reboot empties that, so no copy of an old disk can bring
// back a residual that versions have taken in since.
#pragma once

#include <map>

#include "store/disk_owner.h"
#include "store/residual_store.h"

namespace headwater {

class ResidualFiles final : public ResidualStore {
 public:
  ResidualFiles(FileSystem& files, Path folder, const DiskOwner& owner);

  // Removes the files that are torn, or another owner's.
  std::vector<ResidualLabel> List() override;
  // Takes at most half of the folder's room, which the hub's counter and other programs need too.
  Status Put(const ResidualLabel& label, ByteView bytes) override;
  Result<Bytes> Get(std::uint64_t serial) override;
  void Remove(std::uint64_t serial) override;

 private:
  [[nodiscard]] Path PathOf(std::uint64_t serial) const;
  Status Write(const ResidualLabel& label, ByteView bytes);

  FileSystem& files_;
  Path folder_;
  FileKind kind_;
  std::map<std::uint64_t, std::uint64_t> sizes_;  // Of what this process has put, by serial.
  std::uint64_t total_bytes_ = 0;
};

}  // namespace headwater
