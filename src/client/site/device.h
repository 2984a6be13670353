// A device that holds a rank's parameters, and codes and merges them in its own memory.
//
// It is called only on the training thread, where it queues work behind the loop's own. The
// library's threads learn that the work is done from a flag in memory, so they need neither the
// device's driver nor an interpreter's lock.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "client/site/packing.h"
#include "headwater/site.h"
#include "proto/recipe.pb.h"

namespace headwater {

// Host memory through which one vector of codes passes. Blocks are those of the packed parameters.
struct Staging {
  std::size_t id = 0;
  int bits = 0;
  std::span<std::uint16_t> steps;  // One for each block, as in numeric/block_codec.h.
  std::span<std::byte> planes;     // The rest of each block. Its values, if it is lossless.
  // The values of the blocks near a seam, end to end. Only the host can code these, for the sake
  // of numeric/quiet_stretches.h. Their steps and planes mean nothing.
  std::span<float> near_seams;
  std::int32_t* done = nullptr;  // The host clears it. The device sets it when it is through.
};

// The device has x, the updates that x still holds, and P as of the last merge.
class Device {
 public:
  virtual ~Device() = default;

  // Comes first, and reads the parameters into `weights`. The ranges are whole blocks.
  virtual void Open(const Packing& packing, const std::vector<Range>& near_seams,
                    std::span<float> weights) = 0;
  // Names the widths that the hub uses, before the first step.
  virtual void Prepare(int update_bits, int model_bits) = 0;
  // It lasts as long as the device.
  virtual std::optional<Staging> Allocate(int bits) = 0;

  // Codes the work not sent yet. By the next call, `near_seams` has become what its codes stand
  // for. `growth` is as in Arithmetic, here and below.
  virtual void Seal(const Staging& update, std::span<const float> growth) = 0;
  // Adds the differences to P and to x, and takes the oldest `settled` updates from x. `lossless`
  // is one more difference, or empty.
  virtual void Merge(const std::vector<std::size_t>& staged, std::span<const float> lossless,
                     std::size_t settled, std::span<const float> growth) = 0;
  // x = P = model, and no update is held.
  virtual void Reset(std::span<const float> model) = 0;

  // For good, from any thread: a call has failed, or the site is closing. Nobody then waits for the
  // device, and each update is one that the hub refuses.
  void GiveUp() { given_up_ = true; }
  [[nodiscard]] bool given_up() const { return given_up_; }

 private:
  std::atomic<bool> given_up_ = false;
};

// Site::Join, for parameters that have no `data` since `device` holds them. Buffers stay on the
// host. `device` must outlive the site.
Result<std::unique_ptr<Site>> JoinOnDevice(const SiteOptions& options, Device& device,
                                           const proto::Recipe* loop = nullptr);

}  // namespace headwater
