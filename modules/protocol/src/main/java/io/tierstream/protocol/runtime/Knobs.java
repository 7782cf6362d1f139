package io.tierstream.protocol.runtime;
public final class Knobs {
    public static volatile int mux, rmux, io = 2, pace = 5000, cut, pc = 500, pj = 500, pi = 500, pk = 500, hold = 2000, drain = 200, thr = 120, qbi = 1, spin, fixed, pre = 1, align = 1, tail;
    static {
        String file = System.getenv("KNOBS");
        if (file != null) {
            Runnable load = () -> { try {
                for (String pair : java.nio.file.Files.readString(java.nio.file.Path.of(file)).trim().split(",")) {
                    String[] parts = pair.split("=");
                    Knobs.class.getField(parts[0]).setInt(null, Integer.parseInt(parts[1]));
                } } catch (Exception e) { } };
            load.run();
            Thread t = new Thread(() -> { while (true) { java.util.concurrent.locks.LockSupport.parkNanos(200_000_000L); load.run(); } }, "knobs");
            t.setDaemon(true); t.start();
        }
    }
}
