#include "client/site/device_arithmetic.h"

#include <algorithm>
#include <cstring>
#include <limits>
#include <mutex>
#include <thread>

#include "base/runs.h"
#include "client/site/host_arithmetic.h"
#include "numeric/kernels.h"
#include "numeric/tiles.h"

namespace headwater {
namespace {

constexpr auto kPollEvery = std::chrono::microseconds(500);
constexpr std::size_t kStepBytes = sizeof(std::uint16_t);
constexpr std::uint16_t kExponentBits = 0x7F80;

std::atomic_ref<std::int32_t> DoneOf(const Staging& staging) {
  return std::atomic_ref(*staging.done);
}

std::size_t PlaneBytes(const Staging& staging) { return kBlockValues / 8 * staging.bits; }

std::span<std::byte> PlanesOf(const Staging& staging, const Range& values) {
  return staging.planes.subspan(values.first / kBlockValues * PlaneBytes(staging),
                                values.count / kBlockValues * PlaneBytes(staging));
}

std::span<std::uint16_t> StepsOf(const Staging& staging, const Range& values) {
  return staging.steps.subspan(values.first / kBlockValues, values.count / kBlockValues);
}

// On the wire, each block's step comes before its planes.
void Interleave(const Staging& from, const Range& values, std::span<std::byte> blocks) {
  const std::size_t size = PlaneBytes(from);
  const std::byte* planes = PlanesOf(from, values).data();
  for (std::byte* block = blocks.data(); const std::uint16_t step : StepsOf(from, values)) {
    std::memcpy(block, &step, kStepBytes);
    block = std::copy_n(std::exchange(planes, planes + size), size, block + kStepBytes);
  }
}

void Separate(ByteView blocks, const Range& values, const Staging& to) {
  const std::size_t size = PlaneBytes(to);
  std::byte* planes = PlanesOf(to, values).data();
  for (const std::byte* block = blocks.data(); std::uint16_t & step : StepsOf(to, values)) {
    std::memcpy(&step, block, kStepBytes);
    planes = std::copy_n(block + kStepBytes, size, planes);
    block += kStepBytes + size;
  }
}

// The rank's part of each run of the whole vector in which a tensor begins inside a block.
class NearSeams {
 public:
  NearSeams(const Layout& layout, const Packing& packing) {
    std::vector<std::uint64_t> runs;
    for (const std::uint64_t seam : layout.seams()) {
      if (seam % kBlockValues != 0) runs.push_back(seam / kRunValues);
    }
    std::uint64_t packed = 0;
    std::uint64_t values = 0;
    for (const HeldRun& run : HeldRunsOf(packing.held(), layout.parameter_values())) {
      if (packed < packing.parameter_values() &&
          std::ranges::binary_search(runs, run.range.first / kRunValues)) {
        ranges_.push_back({packed, run.values()});
        places_.push_back(std::exchange(values, values + run.values()));
      }
      packed += run.values();
    }
  }

  [[nodiscard]] const std::vector<Range>& ranges() const { return ranges_; }

  // Empty if the run isn't one of them.
  [[nodiscard]] std::span<float> In(const Staging& staging, const Range& run) const {
    const auto found = std::ranges::upper_bound(ranges_, run.first, {}, &Range::end);
    if (found == ranges_.end() || run.first < found->first) return {};
    return staging.near_seams.subspan(places_[found - ranges_.begin()] + (run.first - found->first),
                                      run.count);
  }

 private:
  std::vector<Range> ranges_;          // Of the packed vector.
  std::vector<std::uint64_t> places_;  // In Staging::near_seams.
};

// Room for differences. There is as much as was ever needed at once.
class Arrivals {
 public:
  // Room that holds `difference` from now on, if any is free.
  std::optional<Staging> Claim(const std::shared_ptr<const CodedVector>& difference) {
    const std::scoped_lock lock(mutex_);
    for (Room& room : rooms_) {
      if (room.staging.bits == difference->codec().bits && room.holds.expired() &&
          DoneOf(room.staging) != 0) {
        room.holds = difference;
        return room.staging;
      }
    }
    return std::nullopt;
  }

  void Add(const Staging& staging, bool is_free) {
    const std::scoped_lock lock(mutex_);
    DoneOf(staging) = is_free ? 1 : 0;
    rooms_.push_back({staging});
  }

  // Takes the room of `difference`, if it has one. It is free once the device is through with it.
  std::optional<Staging> Take(const CodedVector& difference) {
    const std::scoped_lock lock(mutex_);
    for (Room& room : rooms_) {
      if (room.holds.lock().get() != &difference) continue;
      DoneOf(room.staging) = 0;
      room.holds.reset();
      return room.staging;
    }
    return std::nullopt;
  }

 private:
  struct Room {
    Staging staging;
    std::weak_ptr<const CodedVector> holds;
  };

  std::mutex mutex_;
  std::vector<Room> rooms_;
};

class DeviceArithmetic final : public HostArithmetic {
 public:
  DeviceArithmetic(const Layout& layout, const Packing& packing, LocalTensors tensors,
                   Device& device)
      : HostArithmetic(std::move(tensors)),
        device_(device),
        parameters_{0, packing.parameter_values()},
        near_seams_(layout, packing) {
    device_.Open(packing, near_seams_.ranges(), parameters_.Of(model()));
  }

  void AddToModel(const std::shared_ptr<const CodedVector>& difference) override {
    ForEach(difference->runs(), /*hurry=*/true, [&](std::size_t index) {
      difference->Apply(index, difference->range(index).Of(model()));
    });
    const std::optional<Staging> room = arrivals_.Claim(difference);
    if (room && !Stage(*difference, *room)) DoneOf(arrivals_.Take(*difference).value()) = 1;
  }

  void BeginSeal(Codec codec, std::span<const float> growth) override {
    HostArithmetic::BeginSeal(codec, growth);
    if (!update_ || update_->bits != codec.bits) {
      update_ = device_.Allocate(static_cast<int>(codec.bits));
    }
    if (!update_) return;
    DoneOf(*update_) = 0;
    device_.Seal(*update_, growth);
  }

  void Seal(const Changes& known, bool hurry, CodedVector& update) override {
    HostArithmetic::Seal(known, hurry, update);
    while (!device_.given_up() && DoneOf(update_.value()) == 0) {
      std::this_thread::sleep_for(kPollEvery);
    }
    const bool is_whole = !device_.given_up() && update_.value().bits == update.codec().bits;
    ForEachOnDevice(update, [&](std::size_t index) {
      if (is_whole) return Unstage(update_.value(), index, update);
      const TileScratch spoiled(update.range(index).count);
      std::ranges::fill(*spoiled, std::numeric_limits<float>::quiet_NaN());
      update.Set(index, *spoiled);
    });
  }

  void Merge(const Changes& changes, std::span<const float> growth) override {
    HostArithmetic::Merge(changes, growth);
    std::vector<std::size_t> staged;
    Floats lossless;
    for (const auto& difference : changes.models) {
      if (const std::optional<Staging> room = RoomWith(*difference)) {
        staged.push_back(room->id);
        continue;
      }
      lossless.resize(parameters_.count);
      ForEachOnDevice(*difference, [&](std::size_t index) {
        AddDecoded(difference->run(index), 1, difference->range(index).Of(lossless));
      });
    }
    device_.Merge(staged, lossless, changes.updates.size(), growth);
  }

  void Reset() override {
    HostArithmetic::Reset();
    device_.Reset(parameters_.Of(model()));
  }

 private:
  void ForEachOnDevice(const CodedVector& codes, const std::function<void(std::size_t)>& work) {
    ForEach(codes.runs(), /*hurry=*/true, [&](std::size_t index) {
      if (codes.range(index).first < parameters_.end()) work(index);
    });
  }

  // If there was none when the difference came, there will be for the next.
  std::optional<Staging> RoomWith(const CodedVector& difference) {
    std::optional<Staging> room = arrivals_.Take(difference);
    if (room || difference.lossless()) return room;
    room = device_.Allocate(static_cast<int>(difference.codec().bits));
    if (!room) return room;
    const bool fits = Stage(difference, *room);
    arrivals_.Add(*room, /*is_free=*/!fits);
    return fits ? room : std::nullopt;
  }

  // Fails if the hub has coded a run in a way that the device doesn't know.
  bool Stage(const CodedVector& difference, const Staging& room) {
    std::atomic<bool> fits = true;
    ForEachOnDevice(difference, [&](std::size_t index) {
      const Range range = difference.range(index);
      if (const std::span<float> values = near_seams_.In(room, range); !values.empty()) {
        std::ranges::fill(values, 0.0F);
        AddDecoded(difference.run(index), 1, values);
      } else if (const std::optional<ByteView> blocks = difference.BlocksOf(index)) {
        Separate(*blocks, range, room);
      } else {
        fits = false;
      }
    });
    return fits;
  }

  void Unstage(const Staging& room, std::size_t index, CodedVector& update) {
    const Range range = update.range(index);
    if (const std::span<float> values = near_seams_.In(room, range); !values.empty()) {
      EncodeRun(index, values, update);
      std::ranges::fill(values, 0.0F);
      return AddDecoded(update.run(index), 1, values);
    }
    if (update.lossless()) {
      const TileScratch values(range.count);
      Widen(DType::kFloat32, PlanesOf(room, range).data(), *values);
      return EncodeRun(index, *values, update);
    }
    Interleave(room, range, update.SetBlocks(index));
    if (std::ranges::any_of(StepsOf(room, range), [](auto step) { return step > kExponentBits; })) {
      const TileScratch values(range.count);
      AddDecoded(update.run(index), 1, *values);
      tensors().ZeroOthers(range, *values);
      EncodeRun(index, *values, update);  // It notes which tensor isn't finite.
    }
  }

  Device& device_;
  const Range parameters_;
  const NearSeams near_seams_;
  Arrivals arrivals_;
  std::optional<Staging> update_;
};

}  // namespace

std::unique_ptr<Arithmetic> MakeDeviceArithmetic(const Layout& layout, const Packing& packing,
                                                 LocalTensors tensors, Device& device) {
  return std::make_unique<DeviceArithmetic>(layout, packing, std::move(tensors), device);
}

}  // namespace headwater
