package io.foreflow.hook.steering;

/** A host's disks, by their sizes and their free bytes. */
class ModelDisks implements Candidates {
    final long[] sizes;
    final long[] free;

    ModelDisks(long[] sizes, long[] free) {
        this.sizes = sizes;
        this.free = free;
    }

    /** Puts a file where steering does, given the disk that the framework drew, and returns that disk. */
    int write(long fileBytes, double[] shares, int drawn) {
        int chosen = DiskChooser.choose(shares.clone(), space(), drawn);
        free[chosen] -= fileBytes;
        return chosen;
    }

    FreeSpace space() {
        return new FreeSpace(this, disk -> false, 0);
    }

    @Override
    public int count() {
        return sizes.length;
    }

    @Override
    public String path(int directory) {
        return "/data/" + directory;
    }

    @Override
    public long freeBytes(int directory) {
        return free[directory];
    }

    @Override
    public long totalBytes(int directory) {
        return sizes[directory];
    }
}
