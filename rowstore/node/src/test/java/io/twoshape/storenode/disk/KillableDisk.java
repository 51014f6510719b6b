package io.twoshape.storenode.disk;

import io.twoshape.core.runtime.Disk;
import io.twoshape.server.disk.FileDisk;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Real files for one process lifetime. Calls are delayed at random, and all fail after the kill.
 */
final class KillableDisk {
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private final Queue<Disk.File> openedFiles = new ConcurrentLinkedQueue<>();
  private final Disk disk;
  private volatile boolean killed;

  KillableDisk(Path directory) {
    disk = interceptCalls(Disk.class, new FileDisk(directory));
  }

  Disk getDisk() {
    return disk;
  }

  boolean isKilled() {
    return killed;
  }

  /** Waits for the running calls, so no file changes afterwards. */
  void kill() {
    lock.writeLock().lock();
    try {
      killed = true;
    } finally {
      lock.writeLock().unlock();
    }
    openedFiles.forEach(Disk.File::close);
  }

  private <T> T interceptCalls(Class<T> type, T target) {
    InvocationHandler handler =
        (proxy, method, arguments) ->
            // A kill may fall between the calls that a default method makes.
            method.isDefault() && !method.getName().equals("map")
                ? InvocationHandler.invokeDefault(proxy, method, arguments)
                : forwardCall(target, method, arguments);
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private Object forwardCall(Object target, Method method, Object[] arguments) throws Throwable {
    if (ThreadLocalRandom.current().nextInt(200) == 0) {
      LockSupport.parkNanos(200_000);
    }
    lock.readLock().lock();
    try {
      if (killed) {
        throw new IllegalStateException("the process is killed");
      }
      // A process kill keeps the page cache, so a sync would only cost time.
      Object result = method.getName().startsWith("sync") ? null : method.invoke(target, arguments);
      if (result instanceof Disk.File file) {
        openedFiles.add(file);
        return interceptCalls(Disk.File.class, file);
      }
      return result;
    } catch (InvocationTargetException e) {
      throw e.getCause();
    } finally {
      lock.readLock().unlock();
    }
  }
}
